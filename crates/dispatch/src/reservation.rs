//! The part of a command that a lease leaves to lost sites, which may be cut off and still deliver it.

use nexbridge_types::Power;

/// An upper bound of what the lost sites deliver under their last lease, for any command.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Reservation {
    pub command: Power,
    /// Their summed power at `command`.
    pub power: Power,
    /// The ends of their summed curve.
    pub lowest_power: Power,
    pub highest_power: Power,
}

impl Reservation {
    /// Returns the bound at `command`, between zero and `command`. Every curve is non-decreasing, so the lost
    /// sites' power changes at most as much as the command does, and in the same direction.
    pub fn compute_power(&self, command: Power) -> Power {
        let followed = self.power + (command - self.command);
        if command >= Power::ZERO {
            (followed.max(self.power).min(self.highest_power)).clamp(Power::ZERO, command)
        } else {
            (followed.min(self.power).max(self.lowest_power)).clamp(command, Power::ZERO)
        }
    }

    /// Whether it reserves nothing at any command.
    pub fn is_empty(&self) -> bool {
        (self.lowest_power, self.highest_power) == (Power::ZERO, Power::ZERO)
    }

    /// Returns the reservation for the sites of both, at `self.command`.
    pub fn merge(self, other: &Self) -> Self {
        Self {
            command: self.command,
            power: self.power + other.compute_power(self.command),
            lowest_power: self.lowest_power + other.lowest_power,
            highest_power: self.highest_power + other.highest_power,
        }
    }
}
