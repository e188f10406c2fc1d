//! How peers reach a node, as an owner or the authority states it.

use anyhow::{Context, Result, ensure};
use nexbridge_types::Member;
use nexbridge_types::manifest::IpVersions;
use serde::Serialize;
use std::net::{SocketAddr, ToSocketAddrs};

/// RFC 1035, section 2.3.4.
const MAX_HOST_NAME_LENGTH: usize = 253;

/// The fields of a [`Member`] with the same names.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Connectivity {
    pub address: Option<SocketAddr>,
    pub host_name: Option<Box<str>>,
    pub ip_versions: Option<IpVersions>,
}

impl From<&Member> for Connectivity {
    fn from(member: &Member) -> Self {
        Self {
            address: member.address,
            host_name: member.host_name.clone(),
            ip_versions: member.ip_versions,
        }
    }
}

impl From<Option<SocketAddr>> for Connectivity {
    fn from(address: Option<SocketAddr>) -> Self {
        Self {
            address,
            ..Self::default()
        }
    }
}

impl Connectivity {
    /// `text` is `IP:PORT` or `HOST:PORT`. Looks a host name up, and takes its IPv4 address if `ip_versions` allows that.
    pub fn resolve_address(text: Option<&str>, ip_versions: Option<IpVersions>) -> Result<Self> {
        let mut connectivity = Self {
            ip_versions,
            ..Self::default()
        };
        let Some(text) = text.map(str::trim) else {
            return Ok(connectivity);
        };
        if let Ok(address) = text.parse::<SocketAddr>() {
            connectivity.address =
                Some(SocketAddr::new(address.ip().to_canonical(), address.port()));
            return Ok(connectivity);
        }
        let (host_name, port) = (text.rsplit_once(':'))
            .and_then(|(host_name, port)| Some((host_name, port.parse::<u16>().ok()?)))
            .filter(|(host_name, _)| is_host_name(host_name))
            .with_context(|| {
                format!("the address `{text}` is invalid; expected one like 192.0.2.1:10000, [2001:db8::1]:10000 or site.example.net:10000")
            })?;
        let addresses = ((host_name, port).to_socket_addrs())
            .with_context(|| format!("cannot resolve the host name {host_name}"))?;
        let versions = ip_versions.unwrap_or(IpVersions::Both);
        let address = (addresses
            .filter(|address| versions.supports_address(address.ip()))
            .min())
        .with_context(|| {
            format!("the host name {host_name} has no address of the node's IP version")
        })?;
        connectivity.address = Some(address);
        connectivity.host_name = Some(host_name.to_ascii_lowercase().into());
        Ok(connectivity)
    }

    pub fn apply_to_member(&self, member: &mut Member) {
        member.address = self.address;
        member.host_name.clone_from(&self.host_name);
        member.ip_versions = self.ip_versions;
    }
}

/// A resolver would read a name that ends with a number as an abbreviated IPv4 address.
fn is_host_name(text: &str) -> bool {
    let name = text.strip_suffix('.').unwrap_or(text);
    let is_label = |label: &str| {
        !label.is_empty()
            && (label.bytes()).all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte))
    };
    let is_number = |label: &str| label.bytes().all(|byte| byte.is_ascii_digit());
    name.len() <= MAX_HOST_NAME_LENGTH
        && name.split('.').all(is_label)
        && !name.rsplit('.').next().is_some_and(is_number)
}

pub(crate) fn validate_connectivity(member: &Member) -> Result<()> {
    let id = member.id;
    if let Some(host_name) = &member.host_name {
        ensure!(
            member.address.is_some() && is_host_name(host_name),
            "node {id} has an invalid host name, or one without an address"
        );
    }
    if let Some(address) = member.address {
        ensure!(
            !address.ip().is_unspecified() && address.port() != 0,
            "node {id} has the address {address}, to which no peer can send"
        );
        ensure!(
            (member.ip_versions).is_none_or(|versions| versions.supports_address(address.ip())),
            "node {id} has the address {address}, but not its IP version"
        );
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_fleet::assert_error;

    #[test]
    fn address_is_a_literal_or_a_host_name_with_a_port() {
        let resolve_text = |text| Connectivity::resolve_address(Some(text), None);
        let loopback = Some(SocketAddr::from(([127, 0, 0, 1], 7)));
        for text in ["127.0.0.1:7", " [::ffff:127.0.0.1]:7 "] {
            assert_eq!(resolve_text(text).unwrap(), loopback.into());
        }
        let named = resolve_text("LocalHost:7").unwrap();
        assert_eq!(
            (named.address, named.host_name),
            (loopback, Some("localhost".into()))
        );
        for text in [
            "localhost",
            "localhost:70000",
            "127.1:7",
            "::1:7",
            ":7",
            "udp://localhost:7",
        ] {
            assert_error(resolve_text(text), "is invalid");
        }
    }
}
