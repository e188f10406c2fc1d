//! Which failures of a link make a gather reset it.

use nexbridge_push_sum::gather::{Gather, GatherMessage, LinkSets, Reset};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

fn build_link_sets(up: u64, interrupted: u64) -> LinkSets {
    LinkSets {
        link_count: 1,
        up,
        interrupted,
        ..LinkSets::default()
    }
}

/// Returns an initiator and its only child, which has received the initiator's offer.
fn start_pair() -> [Gather<1>; 2] {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let [mut parent, mut child] = [true, false]
        .map(|is_initiator| Gather::new(&[1], build_link_sets(1, 0), is_initiator, &mut rng));
    child.handle_message(0, &parent.poll_message(0).unwrap());
    [parent, child]
}

#[test]
fn end_that_lacks_an_offer_resets_an_interrupted_link() {
    let [mut parent, _] = start_pair();
    parent.handle_link_failure(0, build_link_sets(0, 1));
    assert_eq!(parent.get_total(), Some([1]));
}

#[test]
fn end_that_lacks_an_acknowledgement_resets_only_after_the_interruption() {
    let [_, mut child] = start_pair();
    child.poll_message(0).unwrap();
    child.repeat_message_reliably(0);
    child.poll_message(0).unwrap();
    child.handle_link_failure(0, build_link_sets(0, 1));
    assert_eq!(child.get_counted_links(), 1);
    child.handle_link_failure(0, build_link_sets(0, 0));
    assert_eq!(child.get_counted_links(), 0);
}

#[test]
fn link_without_an_expectation_stays_counted_after_a_lasting_failure() {
    let [mut parent, mut child] = start_pair();
    parent.handle_message(0, &child.poll_message(0).unwrap());
    assert_eq!(parent.get_total(), Some([2]));
    child.handle_link_failure(0, build_link_sets(0, 0));
    assert_eq!(child.get_counted_links(), 1);
}

#[test]
fn reset_after_the_last_report_leaves_the_link_among_the_summed_ones() {
    let [mut parent, mut child] = start_pair();
    parent.handle_message(0, &child.poll_message(0).unwrap());
    assert!(child.has_reported());
    child.handle_message(0, &GatherMessage::Reset(Reset::Link));
    assert!(!child.has_reported());
    assert_eq!(child.get_counted_links(), 0);
    assert_eq!(child.get_summed_links(), 1);
}

#[test]
fn overdue_offer_resets_its_link_only_once_two_others_mask_the_input() {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let links = LinkSets {
        link_count: 3,
        ..build_link_sets(0b111, 0)
    };
    let mut gather = Gather::<1>::new(&[1], links, false, &mut rng);
    for (link_index, expected_links) in [(0, 0b111), (1, 0b011)] {
        let mut peer = Gather::<1>::new(&[1], build_link_sets(1, 0), true, &mut rng);
        gather.handle_message(link_index, &peer.poll_message(0).unwrap());
        (0..3)
            .filter(|index| *index != 1)
            .for_each(|index| gather.handle_overdue_offer(index));
        assert_eq!(gather.get_counted_links(), expected_links);
    }
    assert!(gather.has_reported());
}

#[test]
fn node_with_one_link_withdraws_for_a_second_live_link_only_before_its_report() {
    for (has_parent_offer, expected_links) in [(false, 0b00), (true, 0b01)] {
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        let build_live_links = |up| LinkSets {
            link_count: 3,
            live: up,
            ..build_link_sets(up, 0)
        };
        let mut parent = Gather::<1>::new(&[1], build_link_sets(1, 0), true, &mut rng);
        let mut child = Gather::<1>::new(&[1], build_live_links(0b001), false, &mut rng);
        if has_parent_offer {
            child.handle_message(0, &parent.poll_message(0).unwrap());
            parent.handle_message(0, &child.poll_message(0).unwrap());
            assert_eq!(parent.get_total(), Some([2]));
        }
        child.handle_link_failure(2, build_live_links(0b011));
        assert_eq!(child.get_counted_links(), expected_links);
        assert_eq!(child.has_reported(), has_parent_offer);
    }
}
