//! Who may use the HTTP API.

use anyhow::{Context, Result, ensure};
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use headers::authorization::{Basic, Bearer};
use headers::{Authorization, HeaderMapExt, Host};
use nexbridge_api::{ErrorResponse, Refusal, RefusalCode, is_loopback_host};
use std::path::Path;

const MIN_TOKEN_LENGTH: usize = 24;

pub fn read_access_token(path: &Path) -> Result<String> {
    let content = std::fs::read_to_string(path)
        .with_context(|| format!("cannot read the access token {}", path.display()))?;
    let token = content.trim();
    ensure!(
        token.len() >= MIN_TOKEN_LENGTH && token.bytes().all(|byte| byte.is_ascii_graphic()),
        "the access token in {} must be at least {MIN_TOKEN_LENGTH} ASCII characters without spaces; create one with `openssl rand -hex 32`",
        path.display()
    );
    Ok(token.into())
}

#[derive(Clone, Copy)]
pub(super) enum AccessPolicy {
    /// The listener is on loopback. The `Host` header must say so too, which defeats DNS rebinding.
    Loopback,
    /// The hash of the token. Hashes compare in constant time.
    Token(blake3::Hash),
}

pub(super) async fn check_access(
    State(policy): State<AccessPolicy>,
    request: Request,
    next: Next,
) -> Result<Response, ErrorResponse> {
    let headers = request.headers();
    match policy {
        AccessPolicy::Loopback => {
            if !headers
                .typed_get::<Host>()
                .is_some_and(|host| is_loopback_host(host.hostname()))
            {
                let message = "without an access token, the Host header must be localhost or a loopback address";
                return Err(ErrorResponse(Refusal::new(RefusalCode::Forbidden, message)));
            }
        }
        AccessPolicy::Token(expected_hash) => {
            // Browsers send the token as the password of basic authentication.
            let bearer = headers.typed_get::<Authorization<Bearer>>();
            let basic = headers.typed_get::<Authorization<Basic>>();
            let token = (bearer.as_ref().map(|bearer| bearer.token()))
                .or(basic.as_ref().map(|basic| basic.password()));
            if token.is_none_or(|token| blake3::hash(token.as_bytes()) != expected_hash) {
                return Err(ErrorResponse(Refusal::new(
                    RefusalCode::Unauthenticated,
                    "the access token is missing or wrong",
                )));
            }
        }
    }
    Ok(next.run(request).await)
}
