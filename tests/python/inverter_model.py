"""An inverter with deviations, on the monotonic clock. It shares no code with the simulator."""

import math
import threading
import time
from collections import deque
from dataclasses import dataclass

RATING_W = 1_000_000
CAPACITY_WH = 2_000_000
LAG_S = 0.05
TIME_STEP_S = 0.005


@dataclass(frozen=True)
class Deviation:
    """The defaults describe a conforming device."""

    gain: float = 1.0
    standby_w: float = 0.0
    ramp_w_per_s: float = math.inf
    dead_time_s: float = 0.0
    hidden_limit_w: float = RATING_W
    # The power that another controller enforces.
    override_w: float | None = None
    ignores_revert_timer: bool = False
    # A free-running task counts the timer down once a second, so it expires up to 1 s early.
    counts_whole_seconds: bool = False
    # Only a write of the timeout restarts the timer, which is all that SunSpec certifies.
    needs_timer_write: bool = False
    meter_gain: float = 1.0
    meter_offset_w: float = 0.0
    refresh_s: float = 0.0
    energy_gain: float = 1.0
    busy_share: float = 0.0
    response_delay_s: float = 0.0
    lost_start_s: float = 0.0
    max_read_count: int = 125
    min_watchdog_s: int = 1
    # A request that follows the latest answered one sooner gets no response.
    min_request_gap_s: float = 0.0


class Inverter:
    """Its methods may be called from any thread."""

    def __init__(self, deviation: Deviation) -> None:
        self.deviation = deviation
        # The time and the power of every setpoint.
        self.setpoints: list[tuple[float, float]] = []
        self.metered_w = 0.0
        self.discharged_wh = 1000.0
        self.charged_wh = 1000.0
        self._lock = threading.Lock()
        self._time = time.monotonic()
        self._refresh_time = self._time
        self._revert_time = math.inf
        self._tick_time = self._time
        self._delayed_setpoints: deque[tuple[float, float]] = deque()
        self._setpoint_w = 0.0
        self._ramped_w = 0.0
        self._power_w = 0.0

    @property
    def charge_percent(self) -> float:
        return 50 + 100 * (self.charged_wh - self.discharged_wh) / CAPACITY_WH

    def set_power(self, power_w: float, watchdog_s: float) -> None:
        """A `watchdog_s` of 0 disables the revert timer."""
        self.update_power()
        with self._lock:
            now = time.monotonic()
            self.setpoints.append((now, power_w))
            self._delayed_setpoints.append((now + self.deviation.dead_time_s, power_w))
        if not self.deviation.needs_timer_write:
            self.restart_timer(watchdog_s)

    def restart_timer(self, watchdog_s: float) -> None:
        self.update_power()
        with self._lock:
            revert_time = time.monotonic() + watchdog_s
            if self.deviation.counts_whole_seconds:
                revert_time -= (revert_time - self._tick_time) % 1
            has_timer = watchdog_s > 0 and not self.deviation.ignores_revert_timer
            self._revert_time = revert_time if has_timer else math.inf

    def update_power(self) -> float:
        """Advances to the present, and returns the true power."""
        with self._lock:
            now = time.monotonic()
            while self._time < now:
                self._advance_state(min(TIME_STEP_S, now - self._time + 1e-6))
            return self._power_w

    def _advance_state(self, step_s: float) -> None:
        deviation = self.deviation
        self._time += step_s
        if self._time >= self._revert_time:
            self._delayed_setpoints.append((self._time + deviation.dead_time_s, 0.0))
            self._revert_time = math.inf
        while self._delayed_setpoints and self._delayed_setpoints[0][0] <= self._time:
            self._setpoint_w = self._delayed_setpoints.popleft()[1]
        limit_w = deviation.hidden_limit_w
        target_w = max(-limit_w, min(limit_w, deviation.gain * self._setpoint_w))
        if deviation.override_w is not None:
            target_w = deviation.override_w
        max_step_w = deviation.ramp_w_per_s * step_s
        self._ramped_w += max(-max_step_w, min(max_step_w, target_w - self._ramped_w))
        error_w = self._ramped_w - deviation.standby_w - self._power_w
        self._power_w += error_w * -math.expm1(-step_s / LAG_S)
        energy_wh = deviation.energy_gain * self._power_w * step_s / 3600
        self.discharged_wh += max(0.0, energy_wh)
        self.charged_wh -= min(0.0, energy_wh)
        if self._time >= self._refresh_time:
            self._refresh_time += deviation.refresh_s
            self.metered_w = (
                deviation.meter_gain * self._power_w + deviation.meter_offset_w
            )
