//! Joins the fragments of a link's datagrams.

use crate::wire::DatagramError;
use crate::wire::datagram::{LinkHeader, MAX_PLAINTEXT_LENGTH};
use crate::wire::fragment::Fragment;
use std::collections::VecDeque;

/// The oldest incomplete datagram is lost when another one starts.
const MAX_DATAGRAM_COUNT: usize = 32;

struct IncompleteDatagram {
    first_counter: u64,
    fragments: Vec<Option<Vec<u8>>>,
}

#[derive(Default)]
pub struct Reassembly(VecDeque<IncompleteDatagram>);

impl Reassembly {
    /// Takes the `fragment` of the datagram `counter`, and returns the frames once they are complete.
    pub fn add_fragment(
        &mut self,
        counter: u64,
        fragment: Fragment,
    ) -> Result<Option<Vec<u8>>, DatagramError> {
        let first_counter = counter.wrapping_sub(fragment.index.into());
        let position = (self.0.iter()).position(|other| other.first_counter == first_counter);
        let mut datagram =
            (position.and_then(|index| self.0.remove(index))).unwrap_or(IncompleteDatagram {
                first_counter,
                fragments: vec![None; fragment.count.into()],
            });
        let fragments = &mut datagram.fragments;
        let length: usize = fragments.iter().flatten().map(Vec::len).sum();
        if fragments.len() != usize::from(fragment.count)
            || LinkHeader::LENGTH + length + fragment.bytes.len() > MAX_PLAINTEXT_LENGTH
        {
            return Err(DatagramError::Malformed);
        }
        fragments[usize::from(fragment.index)] = Some(fragment.bytes.to_vec());
        if fragments.iter().all(Option::is_some) {
            return Ok(Some(fragments.drain(..).flatten().flatten().collect()));
        }
        self.0.truncate(MAX_DATAGRAM_COUNT - 1);
        self.0.push_front(datagram);
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interleaved_fragments_are_joined_and_contradictory_or_oversized_ones_are_refused() {
        let mut reassembly = Reassembly::default();
        let mut add_fragment = |counter, index, count, bytes: &[u8]| {
            let fragment = Fragment {
                index,
                count,
                bytes,
            };
            reassembly.add_fragment(counter, fragment)
        };
        assert_eq!(add_fragment(11, 1, 2, b"b"), Ok(None));
        assert_eq!(add_fragment(12, 0, 2, b"c"), Ok(None));
        assert_eq!(add_fragment(10, 0, 2, b"a"), Ok(Some(b"ab".to_vec())));
        assert_eq!(add_fragment(14, 2, 3, b"d"), Err(DatagramError::Malformed));
        assert_eq!(add_fragment(20, 0, 2, &[0; 700]), Ok(None));
        assert_eq!(
            add_fragment(21, 1, 2, &[0; 700]),
            Err(DatagramError::Malformed)
        );
    }
}
