//! The option that states a node's IP versions.

use clap::builder::{PossibleValuesParser, TypedValueParser};
use nexbridge_types::manifest::IpVersions;

#[derive(clap::Args)]
pub struct IpVersionArgument {
    /// The IP versions with which the node can send [default: that of its address, or else that of most members]
    #[arg(long, value_name = "VERSIONS", ignore_case = true, value_parser = build_parser())]
    pub ip_versions: Option<IpVersions>,
}

fn build_parser() -> impl TypedValueParser<Value = IpVersions> {
    PossibleValuesParser::new(["ipv4", "ipv6", "both"]).map(|name| {
        match name.to_lowercase().as_str() {
            "ipv4" => IpVersions::Ipv4,
            "ipv6" => IpVersions::Ipv6,
            _ => IpVersions::Both,
        }
    })
}
