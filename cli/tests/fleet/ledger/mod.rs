//! Bills and closes of running fleets, compared with the meters of the battery simulator.

mod adjust;
mod close;
mod migration;
mod recovery;
mod release_0_1_0;
mod release_0_3_0;
mod verify;

use crate::harness::{TestFleet, wait_until};
use nexbridge_fleet::host::{BATTERY_PROCESS_NAME, HostPlan};
use nexbridge_ledger::{LedgerReader, Selection};
use nexbridge_types::NodeId;
use serde_json::Value;
use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

const BATTERY_STATE_NAME: &str = "battery.state";

/// Discharged and charged kWh, by site.
type Meters = Vec<[f64; 2]>;

/// Returns the part of each site's energy that exceeds its weight's share of the fleet's.
fn subtract_shares(energies_kwh: &[f64], weights_kwh: &[f64]) -> Vec<f64> {
    let index = energies_kwh.iter().sum::<f64>() / weights_kwh.iter().sum::<f64>();
    let sites = energies_kwh.iter().zip(weights_kwh);
    sites
        .map(|(energy, weight)| energy - weight * index)
        .collect()
}

/// The amounts that the share rule gives for `meters`, in currency units.
fn compute_amounts(meters: &Meters, weights_kwh: &[f64], prices: [f64; 2]) -> Vec<f64> {
    let [price, throughput_price] = prices;
    let compute_value = |[discharged, charged]: &[f64; 2]| {
        price * (discharged - charged) + throughput_price * (discharged + charged)
    };
    subtract_shares(
        &Vec::from_iter(meters.iter().map(compute_value)),
        weights_kwh,
    )
}

/// The lines of `ledger close`, by their first column.
struct Close(BTreeMap<String, Value>);

impl Close {
    fn get_money(&self, site: usize, column: &str) -> f64 {
        self.0[&site.to_string()][column]
            .as_str()
            .unwrap()
            .parse()
            .unwrap()
    }

    /// Allows for the rounding to cents, and for registers that count whole watt-hours.
    #[track_caller]
    fn assert_amounts(&self, expected: &[f64]) {
        assert_eq!(self.0.len(), expected.len(), "{:#?}", self.0);
        for (site, amount) in expected.iter().enumerate() {
            let difference = self.get_money(site, "amount") - amount;
            assert!(
                difference.abs() < 0.015,
                "expected {expected:?}, got {:#?}",
                self.0
            );
        }
    }
}

impl TestFleet {
    fn edit_plan(&self, edit: impl FnOnce(&mut HostPlan)) {
        let mut plan = HostPlan::load(&self.get_directory()).unwrap();
        edit(&mut plan);
        plan.save(&self.get_directory()).unwrap();
    }

    fn keep_battery_state(&self) {
        let path = self.get_path(BATTERY_STATE_NAME).display().to_string();
        self.edit_plan(|plan| {
            let entry = plan.processes.get_mut(BATTERY_PROCESS_NAME).unwrap();
            entry.extra_arguments = vec!["--state".into(), path];
        });
    }

    fn read_meters(&self) -> Meters {
        let bytes = fs::read(self.get_path(BATTERY_STATE_NAME)).unwrap();
        let states: BTreeMap<u32, Value> = serde_json::from_slice(&bytes).unwrap();
        let read_registers = |state: &Value| {
            ["discharged_wh", "charged_wh"].map(|name| state[name].as_f64().unwrap() / 1e3)
        };
        states.values().map(read_registers).collect()
    }

    fn open_ledger(&self, site: u32) -> Option<LedgerReader> {
        LedgerReader::open(&self.get_directory().get_data_path(NodeId(site))).ok()
    }

    /// Counts only receipts, not the records of release 0.1.0.
    fn find_saved_interval(&self, site: u32) -> Option<u32> {
        let entry = self.open_ledger(site)?.read_tail().ok()?.last_saved?;
        entry.receipt.value.get_last_interval()
    }

    /// Waits until each of `sites` has saved an interval that has not ended yet.
    #[track_caller]
    fn wait_for_new_interval(&self, sites: &[u32]) {
        // The interval after the saved one may have ended already.
        for _ in 0..2 {
            let last = sites
                .iter()
                .map(|site| self.find_saved_interval(*site))
                .max();
            wait_until("every site has saved another interval", || {
                (sites.iter()).all(|site| Some(self.find_saved_interval(*site)) > last)
            });
        }
    }

    fn forbid_power(&self, site: u32) {
        let limits = "--max-charge-power 0kW --max-discharge-power 0kW";
        self.run(&format!("site limits --data fleet/data/{site} {limits}"));
    }

    /// Stops every movement of energy, and waits until all of it is saved.
    fn idle_sites(&self, sites: &[u32]) {
        for site in sites {
            self.forbid_power(*site);
        }
        self.wait_for_new_interval(sites);
    }

    fn find_month(&self) -> String {
        let reader = self.open_ledger(0).unwrap();
        let intervals = reader.find_interval_range().unwrap().unwrap();
        Selection::find_month(reader.get_identity().schedule, *intervals.start()).to_string()
    }

    /// Returns standard output.
    #[track_caller]
    fn read_output(&self, arguments: &str) -> String {
        let output = self.build_command(arguments).output().unwrap();
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "nexbridge {arguments}\n{errors}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn sign_statements(&self, directory: &str, sites: &[u32]) {
        let month = self.find_month();
        fs::create_dir_all(self.get_path(directory)).unwrap();
        for site in sites {
            let statement = self.read_output(&format!(
                "ledger sign --data fleet/data/{site} --key fleet/keys/{site}.key --month {month}"
            ));
            fs::write(
                self.get_path(&format!("{directory}/{site}.statement")),
                statement,
            )
            .unwrap();
        }
    }

    fn close_month(&self, options: &str) -> Close {
        let arguments = format!(
            "ledger close --format json --month {} {options}",
            self.find_month()
        );
        let lines: Vec<Value> = self.fetch_json(&arguments).unwrap_or_default();
        let get_name = |line: &Value| line["site_id"].to_string().replace('"', "");
        Close(
            lines
                .into_iter()
                .map(|line| (get_name(&line), line))
                .collect(),
        )
    }

    /// Ends the period, and closes it once the statements have reached the gateways.
    fn close_ended_period(&self, options: &str) -> Close {
        self.run("fleet end-period");
        let options = format!("--period 0 {options}");
        wait_until("the close is final", || {
            let Close(lines) = self.close_month(&options);
            !lines.is_empty() && lines.values().all(|line| line["status"] == "final")
        });
        self.close_month(&options)
    }

    /// See `tests/fixtures/README.md`.
    fn extract_release(version: &str) -> Self {
        let fleet = Self::create_empty();
        let archive = format!(
            "{}/../tests/fixtures/release-{version}.tar.gz",
            env!("CARGO_MANIFEST_DIR")
        );
        let mut command = Command::new("tar");
        command
            .args(["-xzf", &archive, "-C"])
            .arg(fleet.get_path(""));
        assert!(command.status().unwrap().success());
        fleet
    }
}
