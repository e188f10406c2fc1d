//! Builds an account's checkpoints, and restores its base from those of earlier processes.

use super::estimate::REVERT_TIME;
use super::gap::MeterSample;
use super::meter::Meter;
use super::schedule::Clock;
use super::segment::Segment;
use super::{Account, READING_TIMEOUT, Totals};
use crate::Interval;
use borsh::{BorshDeserialize, BorshSerialize};
use nexbridge_types::Instant;
use std::time::Duration;

/// The whole state of a site's account. It is a cumulative value, so it can be applied repeatedly.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// Identifies the process that wrote the checkpoint.
    pub(super) process_id: u64,
    pub(super) segment: Segment,
    /// See [`Account::undated_base`]. Only the site's own disk holds it.
    undated_segment: Option<Box<Segment>>,
}

impl Checkpoint {
    /// Lengthens the forecast of a checkpoint that may be the newest to survive for `duration` longer.
    pub(crate) fn extend_forecast(mut self, duration: Duration) -> Self {
        let duration_ms = &mut self.segment.forecast_ms;
        *duration_ms = duration_ms.saturating_add(duration.as_millis() as u16 / 2);
        self
    }

    /// The form for a neighbor or a statement. It fits in a message, and its length depends only on
    /// `boundary_count`.
    pub(crate) fn to_compact(&self, boundary_count: Interval) -> Self {
        Self {
            process_id: self.process_id,
            segment: Segment {
                boundaries: self.segment.boundaries.resize_to(boundary_count),
                outage: None,
                ..self.segment
            },
            undated_segment: None,
        }
    }

    /// Whether the meter's baseline would be lost if only `stored` survived.
    pub(crate) fn has_newer_baseline(&self, stored: Option<&Self>, origin_ms: u64) -> bool {
        let get_registers = |checkpoint: &Self| Some(checkpoint.segment.samples?[1].registers);
        match stored.and_then(get_registers) {
            None => self.segment.samples.is_some(),
            registers => self.segment.end_ms < origin_ms && get_registers(self) != registers,
        }
    }
}

impl Account {
    pub fn handle_checkpoint(&mut self, checkpoint: &Checkpoint) {
        self.base = self.merge_checkpoint(checkpoint);
        if let Some(segment) = checkpoint.undated_segment.as_deref() {
            self.undated_base = Some(segment.clone());
        }
    }

    pub fn is_improved_by(&self, checkpoint: &Checkpoint) -> bool {
        self.merge_checkpoint(checkpoint) != self.base
    }

    fn merge_checkpoint(&self, checkpoint: &Checkpoint) -> Option<Segment> {
        if checkpoint.process_id == self.process_id {
            return self.base.clone();
        }
        let segment = Segment {
            boundaries: checkpoint.segment.boundaries.iter().collect(),
            ..checkpoint.segment
        };
        Some(match self.base.clone() {
            Some(base) => base.merge_segment(segment, self.schedule, self.get_limits()),
            None => segment,
        })
    }

    /// The share runs half a period ahead, which is the expected time of a crash after this point.
    pub fn build_checkpoint(&self, now: Instant) -> Option<Checkpoint> {
        let lead_time = self.schedule.get_checkpoint_period() / 2;
        let own = self.build_own_segment(self.clock?, now, lead_time);
        Some(Checkpoint {
            process_id: self.process_id,
            segment: match self.build_base(&own) {
                Some(base) => base.append_segment(&own, self.schedule, self.get_limits()),
                None => own,
            },
            undated_segment: None,
        })
    }

    /// Like [`Self::build_checkpoint`], but falls back on the base while the time is unknown.
    pub fn build_best_checkpoint(&self, now: Instant) -> Option<Checkpoint> {
        self.build_checkpoint(now).or_else(|| {
            Some(Checkpoint {
                process_id: !self.process_id,
                segment: self.base.clone()?,
                undated_segment: None,
            })
        })
    }

    /// The base and this process's readings, while the time is unknown. After a reset of the meter, no
    /// later process could otherwise know what the registers had counted or when the battery stopped.
    pub fn build_undated_checkpoint(&self, now: Instant) -> Option<Checkpoint> {
        let clock = (self.undated.estimated_clock).filter(|_| self.clock.is_none())?;
        let mut own = self.build_own_segment(clock, now, Duration::ZERO);
        own.samples?;
        own.forecast_ms *= u16::from(self.undated.has_dispatched);
        own.boundaries = (self
            .undated
            .list_boundaries(clock, self.schedule)
            .into_iter())
        .map(|(interval, totals)| (interval, self.rebase_totals(totals)))
        .collect();
        if let Some(earlier) = self.find_undated_base(&own) {
            own = earlier.append_segment(&own, self.schedule, self.get_limits());
        }
        Some(Checkpoint {
            undated_segment: Some(Box::new(own)),
            ..self.build_best_checkpoint(now)?
        })
    }

    fn find_undated_base(&self, own: &Segment) -> Option<&Segment> {
        let (base, undated) = (self.base.as_ref()?, self.undated_base.as_ref()?);
        (base.precedes(undated, self.schedule) && undated.precedes(own, self.schedule))
            .then_some(undated)
    }

    pub(super) fn build_base(&self, own: &Segment) -> Option<Segment> {
        if let Some((base, undated)) = self.base.as_ref().zip(self.find_undated_base(own)) {
            return Some(base.append_segment(undated, self.schedule, self.get_limits()));
        }
        let has_samples = (self.base.as_ref()).is_some_and(|base| base.samples.is_some());
        let Some(time) = self.zero_reading_at.filter(|_| !has_samples) else {
            return self.base.clone();
        };
        let sample = MeterSample {
            time_ms: self.clock?.to_fleet_ms(time),
            ..MeterSample::default()
        };
        let empty = Segment {
            end_ms: own.start_ms,
            observed_ms: 0,
            totals: Totals::default(),
            boundaries: Default::default(),
            ..*own
        };
        Some(Segment {
            samples: Some([sample; 2]),
            forecast_ms: 0,
            ..self.base.clone().unwrap_or(empty)
        })
    }

    /// Makes the totals of a closed interval relative to the first sample of this process's segment.
    pub(super) fn rebase_totals(&self, totals: Totals) -> Totals {
        let meter = self.meter.as_ref();
        Totals {
            metered_wh: meter.map_or(0, |meter| meter.rebase_provisional_wh(totals.metered_wh)),
            ..totals
        }
    }

    pub(super) fn build_own_segment(
        &self,
        clock: Clock,
        now: Instant,
        lead_time: Duration,
    ) -> Segment {
        let meter = self.meter.as_ref();
        let samples = meter.and_then(Meter::get_ends).map(|ends| {
            ends.map(|end| MeterSample {
                time_ms: clock.to_fleet_ms(end.reading_time),
                power_w: end.power_w.try_into().unwrap_or(0),
                registers: end.registers,
                distance_ms: end.distance.as_millis().try_into().unwrap_or(u32::MAX),
                estimates: end.estimates,
            })
        });
        let forecast_ms = meter.map_or(0, |meter| {
            let age = now - meter.power.last_time;
            // A battery that does not answer receives no writes either.
            let duration = REVERT_TIME
                + if age > READING_TIMEOUT {
                    Duration::ZERO
                } else {
                    age + lead_time
                };
            duration.as_millis() as u16
        });
        let start_ms = clock.to_fleet_ms(self.started_at);
        Segment {
            start_ms,
            end_ms: clock.to_fleet_ms(now),
            observed_ms: (now - self.started_at).as_millis() as u64,
            samples,
            forecast_ms,
            totals: Totals {
                metered_wh: meter.map_or(0, Meter::get_registered_wh),
                ..self.get_own_totals(now, lead_time)
            },
            boundaries: (self.closed.iter())
                .filter(|(interval, _)| *interval >= self.schedule.get_interval(start_ms))
                .map(|(interval, totals)| (*interval, self.rebase_totals(*totals)))
                .collect(),
            outage: None,
        }
    }
}
