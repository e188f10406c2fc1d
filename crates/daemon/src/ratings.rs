//! The nameplate options of `site init` and `fleet set-ratings`.

use anyhow::{Context, Result, ensure};
use nexbridge_types::{Energy, Nameplate, NodeId, Power};

#[derive(clap::Args)]
pub struct RatingArguments {
    /// Usable capacity (sites only)
    #[arg(long, value_name = "KWH")]
    capacity_kwh: Option<f64>,
    /// Charge limit, which may be 0 (sites only)
    #[arg(long, value_name = "KW")]
    max_charge_kw: Option<f64>,
    /// Discharge limit, which may be 0 (sites only)
    #[arg(long, value_name = "KW")]
    max_discharge_kw: Option<f64>,
}

impl RatingArguments {
    /// A site requires all three options.
    pub fn build_nameplate(&self, id: NodeId) -> Result<Nameplate> {
        let convert_rating = |option: &str, value: Option<f64>| {
            let value = (value.or(id.is_gateway().then_some(0.0)))
                .with_context(|| format!("site {id} requires {option}"))?;
            ensure!(
                value.is_finite(),
                "{option} is {value}, expected a finite number"
            );
            Ok((value * 1e3).round() as i64)
        };
        Ok(Nameplate {
            capacity: Energy(convert_rating("--capacity-kwh", self.capacity_kwh)?),
            max_charge: Power(convert_rating("--max-charge-kw", self.max_charge_kw)?),
            max_discharge: Power(convert_rating("--max-discharge-kw", self.max_discharge_kw)?),
        })
    }
}
