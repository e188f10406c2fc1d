//! Tells systemd that the node is ready, alive or stopping. It does nothing outside a service unit.

use nexbridge_types::Instant;
use sd_notify::NotifyState;
use std::time::Duration;

pub(crate) struct ServiceManager {
    /// The period of the watchdog notifications and the time of the next, if the unit has a watchdog.
    watchdog: Option<(Duration, Instant)>,
}

impl ServiceManager {
    pub fn report_ready(now: Instant) -> Self {
        send_notification(NotifyState::Ready);
        Self {
            watchdog: sd_notify::watchdog_enabled().map(|timeout| (timeout / 3, now)),
        }
    }

    /// Returns when it must next be called.
    pub fn report_alive(&mut self, now: Instant) -> Option<Instant> {
        let (period, due_at) = self.watchdog.as_mut()?;
        if now >= *due_at {
            send_notification(NotifyState::Watchdog);
            *due_at = now + *period;
        }
        Some(*due_at)
    }

    pub fn report_stopping(self) {
        send_notification(NotifyState::Stopping);
    }
}

fn send_notification(state: NotifyState) {
    if let Err(error) = sd_notify::notify(&[state]) {
        log::warn!("cannot notify the service manager: {error}");
    }
}
