//! What audits need of a node, and the hook through which a simulator rewrites its frames.

use super::Node;
#[cfg(feature = "frame-filter")]
use crate::wire::frame::{EpochFrame, Frame};
use crate::{GridReadings, SumHistory};

/// Takes each outgoing epoch frame, and may return a further one, which is sent if the datagram has room.
#[cfg(feature = "frame-filter")]
pub type FrameFilter = Box<dyn FnMut(&mut EpochFrame) -> Option<EpochFrame> + Send>;

impl Node {
    pub fn get_sum_history(&self) -> SumHistory {
        self.rounds.epochs.history.clone()
    }

    /// A gateway with a grid meter records its readings there.
    pub fn get_grid_readings(&self) -> GridReadings {
        self.rounds.get_grid_readings()
    }

    #[cfg(feature = "frame-filter")]
    pub fn set_frame_filter(&mut self, filter: Option<FrameFilter>) {
        self.frame_filter = filter;
    }

    #[cfg(feature = "frame-filter")]
    pub(super) fn filter_frame(
        &mut self,
        mut frame: EpochFrame,
        output: &mut &mut [u8],
    ) -> EpochFrame {
        if let Some(filter) = &mut self.frame_filter
            && let Some(further_frame) = filter(&mut frame)
            && output.len() >= 2 * self.rounds.epochs.get_max_frame_length()
        {
            Frame::Epoch(further_frame).encode(output);
        }
        frame
    }
}
