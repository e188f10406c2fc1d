//! Offers that have arrived without an announcement, before the node could join their epoch.

use crate::wire::frame::EpochFrame;
use nexbridge_push_sum::gather::GatherMessage;

/// The newest such offer of each link, with the link's index, in the order of arrival.
#[derive(Default)]
pub struct EarlyOffers(Vec<(usize, EpochFrame)>);

impl EarlyOffers {
    /// Takes a frame of an epoch that is not open. If it has the announcement, returns the epoch's early
    /// offers as if they had had it too.
    pub fn handle_frame(
        &mut self,
        link_index: usize,
        frame: &EpochFrame,
    ) -> Vec<(usize, EpochFrame)> {
        if frame.announcement.is_some() {
            let mut offers =
                Vec::from_iter(self.0.extract_if(.., |(_, offer)| offer.id == frame.id));
            for (_, offer) in &mut offers {
                offer.announcement = frame.announcement.clone();
            }
            return offers;
        }
        if matches!(frame.message, GatherMessage::State(state) if state.acknowledged_version == 0) {
            self.discard_offer(link_index);
            self.0.push((link_index, frame.clone()));
        }
        Vec::new()
    }

    pub fn discard_offer(&mut self, link_index: usize) {
        self.0.retain(|(index, _)| *index != link_index);
    }
}
