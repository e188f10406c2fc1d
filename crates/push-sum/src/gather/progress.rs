//! How far a node has come in a gather. It discloses nothing about an input.

use super::Gather;
use serde::{Deserialize, Serialize};

/// `L` identifies a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Awaited<L> {
    /// A message that the peer can send at once.
    Reply(L),
    /// The sum of a child, which may itself be waiting.
    ChildSum(L),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress<L> {
    pub height: u16,
    pub parent: Option<L>,
    /// One of the things that the node's sum waits for.
    pub awaited: Option<Awaited<L>>,
}

impl<L> Progress<L> {
    pub fn map_links<M>(self, convert_link: impl Fn(L) -> Option<M>) -> Progress<M> {
        Progress {
            height: self.height,
            parent: self.parent.and_then(&convert_link),
            awaited: self.awaited.and_then(|awaited| match awaited {
                Awaited::Reply(link) => convert_link(link).map(Awaited::Reply),
                Awaited::ChildSum(link) => convert_link(link).map(Awaited::ChildSum),
            }),
        }
    }
}

impl<const N: usize, const MAX_RISE_COUNT: u8> Gather<N, MAX_RISE_COUNT> {
    /// Identifies links by their indexes.
    pub fn get_progress(&self) -> Progress<usize> {
        let links = self.links.iter().enumerate();
        let height = self.get_height();
        let unready = links.filter(|(_, link)| link.is_counted() && !link.is_ready(height));
        let awaited = unready.map(|(index, link)| {
            if link.has_pending_child(height) {
                Awaited::ChildSum(index)
            } else {
                Awaited::Reply(index)
            }
        });
        Progress {
            height,
            parent: self.parent,
            awaited: awaited.min_by_key(|awaited| matches!(awaited, Awaited::ChildSum(_))),
        }
    }
}
