//! The public request with which an owner asks the authority to add or rekey a node.

use crate::address::Connectivity;
use crate::files::{Format, generate_secret_key, replace_file, write_secret_key};
use crate::validate::validate_member;
use anyhow::{Context, Result, ensure};
use nexbridge_types::keys::SignerKey;
use nexbridge_types::manifest::IpVersions;
use nexbridge_types::signed::Signable;
use nexbridge_types::{Energy, Member, Nameplate, NodeId, Power, PublicKeys, Signed};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

const ENROLLMENT: Format = Format {
    kind: "enrollment request",
    version: 2,
    max_length: 1 << 12,
};
const EXTENSION: &str = "enrollment";

/// The node signs its own entry, which proves that it holds the key and detects edits.
#[derive(Serialize)]
struct Request {
    id: NodeId,
    keys: PublicKeys,
    address: Option<SocketAddr>,
    nameplate: Nameplate,
    /// The host name and the IP versions. A request without either is signed as in version 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    extension: Option<Connectivity>,
}

impl From<&Member> for Request {
    fn from(member: &Member) -> Self {
        let connectivity = Connectivity::from(member);
        Self {
            id: member.id,
            keys: member.keys,
            address: member.address,
            nameplate: member.nameplate,
            extension: (connectivity != member.address.into()).then_some(connectivity),
        }
    }
}

impl Signable for Request {
    const DOMAIN: &'static str = "nexbridge enrollment request v1\0";
}

/// The JSON after the header line, which the owner can read before sending it.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    id: String,
    address: Option<SocketAddr>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    host_name: Option<Box<str>>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    ip_versions: Option<IpVersions>,
    capacity_wh: i64,
    max_charge_w: i64,
    max_discharge_w: i64,
    #[serde(with = "hex")]
    signing_key: [u8; 32],
    #[serde(with = "hex")]
    link_key: [u8; 32],
    #[serde(with = "hex")]
    signature: [u8; 64],
}

pub struct Enrollment {
    pub member: Member,
    pub key_path: PathBuf,
    pub request_path: PathBuf,
}

/// Creates `<id>.key` and `<id>.enrollment` in `directory`. Never overwrites a key.
pub fn create_enrollment(
    directory: &Path,
    id: NodeId,
    connectivity: impl Into<Connectivity>,
    nameplate: Nameplate,
) -> Result<Enrollment> {
    let secret = generate_secret_key();
    let mut member = Member::new(id, secret.derive_public_keys(), None, nameplate);
    connectivity.into().apply_to_member(&mut member);
    validate_request(&member)?;
    let document = Document {
        id: id.to_string(),
        address: member.address,
        host_name: member.host_name.clone(),
        ip_versions: member.ip_versions,
        capacity_wh: nameplate.capacity.0,
        max_charge_w: nameplate.max_charge.0,
        max_discharge_w: nameplate.max_discharge.0,
        signing_key: member.keys.signing.0,
        link_key: member.keys.link,
        signature: Signed::new(Request::from(&member), &secret)
            .signature
            .to_bytes(),
    };
    std::fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let key_path = directory.join(format!("{id}.key"));
    let request_path = key_path.with_extension(EXTENSION);
    write_secret_key(&key_path, &secret)?;
    let content = ENROLLMENT.format_header() + &serde_json::to_string_pretty(&document)? + "\n";
    replace_file(&request_path, content.as_bytes())?;
    Ok(Enrollment {
        member,
        key_path,
        request_path,
    })
}

pub(crate) fn validate_request(member: &Member) -> Result<()> {
    let id = member.id;
    ensure!(
        member.address.is_some() || !id.is_gateway(),
        "gateway {id} requires an address"
    );
    validate_member(member)
}

/// Verifies the request's signature and returns the entry for the manifest.
pub fn read_enrollment(path: &Path) -> Result<Member> {
    ENROLLMENT.read_file(path, |content| {
        // An editor may have added a byte order mark.
        let content = content.strip_prefix("\u{feff}".as_bytes()).unwrap_or(content);
        // The newline replaces the header, so that a parse error has the file's line number.
        let document: Document = serde_json::from_slice(&[b"\n", ENROLLMENT.strip_header(content)?].concat())?;
        let keys = PublicKeys { signing: SignerKey(document.signing_key), link: document.link_key };
        let nameplate = Nameplate {
            capacity: Energy(document.capacity_wh),
            max_charge: Power(document.max_charge_w),
            max_discharge: Power(document.max_discharge_w),
        };
        let member = Member {
            host_name: document.host_name,
            ip_versions: document.ip_versions,
            ..Member::new(document.id.parse()?, keys, document.address, nameplate)
        };
        let request = Signed { value: Request::from(&member), signature: document.signature.into() };
        ensure!(
            request.is_signed_by(&member.keys.signing),
            "the signature does not match the content; create a new request with `nexbridge site init`"
        );
        validate_request(&member)?;
        Ok(member)
    })
}

/// Reads every `*.enrollment` file in `directory`, sorted by node id.
pub fn read_enrollments(directory: &Path) -> Result<Vec<Member>> {
    let mut paths = Vec::new();
    for entry in directory
        .read_dir()
        .with_context(|| format!("cannot read {}", directory.display()))?
    {
        let path = entry?.path();
        if path
            .extension()
            .is_some_and(|extension| extension.eq_ignore_ascii_case(EXTENSION))
        {
            paths.push(path);
        }
    }
    ensure!(
        !paths.is_empty(),
        "{} contains no *.{EXTENSION} file",
        directory.display()
    );
    let mut requests = (paths.into_par_iter())
        .map(|path| Ok((read_enrollment(&path)?, path)))
        .collect::<Result<Vec<_>>>()?;
    requests.sort_by_key(|request| request.0.id);
    for [(first, first_path), (second, second_path)] in requests.array_windows() {
        ensure!(
            first.id != second.id,
            "{} and {} both request id {}",
            first_path.display(),
            second_path.display(),
            first.id
        );
    }
    Ok(requests.into_iter().map(|request| request.0).collect())
}
