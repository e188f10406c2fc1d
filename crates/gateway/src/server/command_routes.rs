//! The routes of the signed commands, and their OpenAPI description. They share one handler.

use super::commands::submit_command;
use super::handler::SharedState;
use super::state::GatewayState;
use axum::extract::{Request, State};
use axum::routing::post;
use axum::{Json, Router};
use nexbridge_api::baseline::BaselineRequest;
use nexbridge_api::{
    Acknowledgement, AnchorRequest, ErrorResponse, HandBackRequest, LimitReleaseRequest,
    LimitRequest, OperatorRequest, Refusal, ReleaseRequest, SetpointRequest, StopRequest,
};
use std::sync::Arc;

macro_rules! define_routes {
    ($(
        $(#[$attribute:meta])*
        $handler:ident($request:ident) at $path:tt { 200: $success:tt, $($status:tt: $refusal:tt,)* }
    )*) => {
        $(
            #[utoipa::path(post, path = $path, request_body = $request, responses(
                (status = 200, description = $success, body = Acknowledgement),
                (status = 403, description = "Not signed by one of the fleet's operator keys", body = Refusal),
                (status = 408, description = "The body took more than 5 s", body = Refusal),
                $((status = $status, description = $refusal, body = Refusal),)*
            ))]
            $(#[$attribute])*
            async fn $handler(
                State(state): SharedState,
                request: Request,
            ) -> Result<Json<Acknowledgement>, ErrorResponse> {
                Ok(Json(submit_command(state, $request::PATH, request).await?))
            }
        )*

        #[derive(utoipa::OpenApi)]
        #[openapi(paths($($handler),*))]
        pub(super) struct CommandDescription;

        pub(super) fn build_command_router() -> Router<Arc<GatewayState>> {
            Router::new()$(.route($path, post($handler)))*
        }
    };
}

define_routes! {
    /// Submit a signed setpoint
    submit_setpoint(SetpointRequest) at "/v1/setpoints" {
        200: "Forwarded to the mesh",
        400: "Malformed, larger than 4,096 bytes, out of range, or far beyond the fleet's rating",
        409: "Stale sequence, time or gateways, or the fleet is stopped, under manual control or under a plain setpoint",
        429: "More than 100 setpoints a second",
        503: "The node is overloaded or stopping",
    }

    /// Replace the schedule and the charge target
    ///
    /// They run without a client, until a stop suspends them.
    submit_baseline(BaselineRequest) at "/v1/baseline" {
        200: "Accepted. With holds_command, also stored by a gateway majority",
        400: "Malformed, larger than 512 KiB, out of range, or far beyond the fleet's rating",
        409: "The sequence is not current, or another client has changed the baseline",
        503: "The gateway reaches no majority, or is overloaded or stopping",
    }

    /// Submit a signed stop
    ///
    /// A stop idles every battery and makes the gateways refuse setpoints, until a release names it.
    submit_stop(StopRequest) at "/v1/stop" {
        200: "Accepted. With holds_command, also stored and confirmed by the mesh",
        400: "Malformed, or larger than 4,096 bytes",
        409: "The fleet is stopped, and the gateway holds 256 stops",
        503: "The node is overloaded or stopping",
    }

    /// Submit a signed release
    ///
    /// It ends the stops that it names. The batteries stay idle until the next setpoint.
    submit_release(ReleaseRequest) at "/v1/stop/release" {
        200: "Accepted. With holds_command, also stored and confirmed by the mesh, and no stop remains",
        400: "Malformed, or larger than 16,384 bytes",
        409: "The sequence is below a setpoint's rank, or ahead of the mesh time",
        503: "The node is overloaded or stopping",
    }

    /// Submit a signed limit
    ///
    /// It holds until its end or its release, beside any other limits, and the lowest binds. The status's `limits` tell
    /// when it binds at every site.
    submit_limit(LimitRequest) at "/v1/limits" {
        200: "Accepted. With holds_command, also stored and confirmed by the mesh",
        400: "Malformed, larger than 4,096 bytes, or out of range",
        409: "Its end has passed, or the gateway holds 256 limits",
        503: "The node is overloaded or stopping",
    }

    /// Submit a signed release of limits
    ///
    /// It ends the limits that it names. To raise a limit, submit the higher one first.
    submit_limit_release(LimitReleaseRequest) at "/v1/limits/release" {
        200: "Accepted. With holds_command, also stored and confirmed by the mesh",
        400: "Malformed, larger than 16,384 bytes, or without a limit",
        503: "The node is overloaded or stopping",
    }

    /// Set the fleet time
    ///
    /// The intervals that have ended keep their headers. Commands are not affected.
    submit_anchor(AnchorRequest) at "/v1/time" {
        200: "Accepted",
        400: "Malformed, larger than 4,096 bytes, or out of range",
        409: "mesh_time_ms is not current",
        503: "The gateway reaches no majority, or is overloaded or stopping",
    }

    /// Hand control back
    ///
    /// Remote clients, such as the IEC 104 station, may command the power again. The setpoint in force stays until they do.
    submit_hand_back(HandBackRequest) at "/v1/hand-back" {
        200: "Accepted",
        400: "Malformed, or larger than 4,096 bytes",
        409: "The sequence is below a manual setpoint's rank, or ahead of the mesh time",
        503: "The gateway has no mesh time, or is overloaded or stopping",
    }
}
