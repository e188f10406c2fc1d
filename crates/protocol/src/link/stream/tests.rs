use super::super::window::MIN_WINDOW;
use super::*;
use crate::wire::frame::Frame;
use crate::wire::stream::MAX_STREAM_ACKNOWLEDGEMENT_LENGTH;
use rand::{Rng, SeedableRng};

#[test]
fn messages_arrive_once_and_in_order_despite_loss_and_reordering() {
    let mut rng = rand_chacha::ChaCha12Rng::seed_from_u64(0);
    let [mut sender, mut receiver] = [Channel::Log; 2].map(Stream::new);
    sender.first_sequence = u16::MAX - 50;
    receiver.next_sequence = sender.first_sequence;
    let (mut expected, mut received) = (Vec::new(), Vec::new());
    let (mut segments, mut acknowledgements) = (Vec::new(), Vec::new());
    let mut is_drained = false;
    for tick in 0..20_000 {
        if tick < 3000 && rng.random_bool(0.1) {
            let length = [0, 1, 30, 1146, 5000][rng.random_range(0..5)];
            let payload = Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
            sender.push_message(&payload).unwrap();
            expected.push(payload);
            is_drained = false;
        }
        let now = Instant(tick * 1_000);
        sender.repeat_overdue_segments(now, Duration::from_millis(20));
        while let Some(segment) = sender.poll_segment(now, MAX_MESSAGE_LENGTH) {
            segments.push((segment.sequence, segment.bytes.to_vec()));
        }
        for (sequence, bytes) in Vec::from_iter(segments.extract_if(.., |_| rng.random_bool(0.2))) {
            if rng.random_bool(0.7) {
                let segment = Segment {
                    channel: Channel::Log,
                    sequence,
                    bytes: &bytes,
                };
                received.extend(receiver.handle_segment(segment).unwrap());
            }
        }
        acknowledgements.extend(
            receiver
                .poll_acknowledgement()
                .filter(|_| rng.random_bool(0.7)),
        );
        for acknowledgement in acknowledgements.extract_if(.., |_| rng.random_bool(0.2)) {
            if sender.handle_acknowledgement(now, &acknowledgement) {
                assert_eq!(received.len(), expected.len());
                is_drained = true;
            }
        }
    }
    assert!(is_drained && received == expected && sender.backlog_length == 0);
}

#[test]
fn lost_segment_occupies_one_slot_of_the_window() {
    let [mut sender, mut receiver] = [Channel::Log; 2].map(Stream::new);
    sender.push_message(&[0; 20 * MAX_MESSAGE_LENGTH]).unwrap();
    sender.reset_window(MIN_WINDOW);
    let mut sent_counts = Vec::new();
    for _ in 0..3 {
        let mut sent_count = 0;
        while let Some(segment) = sender.poll_segment(Instant(0), MAX_MESSAGE_LENGTH) {
            sent_count += 1;
            if segment.sequence != 0 {
                receiver.handle_segment(segment).unwrap();
            }
        }
        sent_counts.push(sent_count);
        sender.handle_acknowledgement(Instant(0), &receiver.poll_acknowledgement().unwrap());
    }
    assert_eq!(sent_counts, [MIN_WINDOW, MIN_WINDOW - 1, MIN_WINDOW - 1]);
}

#[test]
fn sender_continues_behind_a_lost_segment_up_to_the_sequence_span() {
    let [mut sender, mut receiver] = [Channel::Log; 2].map(Stream::new);
    for _ in 0..2 * MAX_SEQUENCE_SPAN {
        sender.push_message(&[0; MAX_MESSAGE_LENGTH]).unwrap();
    }
    let mut sent_count = 0;
    for _ in 0..20 {
        while let Some(segment) = sender.poll_segment(Instant(0), MAX_MESSAGE_LENGTH) {
            sent_count += 1;
            if segment.sequence != 0 {
                receiver.handle_segment(segment).unwrap();
            }
        }
        if let Some(acknowledgement) = receiver.poll_acknowledgement() {
            let mut buffer = [0; MAX_STREAM_ACKNOWLEDGEMENT_LENGTH];
            Frame::StreamAcknowledgement(acknowledgement.clone()).encode(&mut &mut buffer[..]);
            sender.handle_acknowledgement(Instant(0), &acknowledgement);
        }
    }
    assert_eq!(sent_count, MAX_SEQUENCE_SPAN);
}

#[test]
fn excessive_length_prefix_does_not_grow_the_buffer() {
    let mut receiver = Stream::new(Channel::Log);
    for sequence in 0..100 {
        let segment = Segment {
            channel: Channel::Log,
            sequence,
            bytes: &[255; 100],
        };
        assert_eq!(
            receiver.handle_segment(segment),
            Err(DatagramError::Malformed)
        );
    }
    assert_eq!(receiver.received_bytes.len(), 100);
}

/// Sends for 20 s through a link with a round trip of 40 ms, 2% loss and an unbounded queue that passes one
/// segment per `service_time`. Returns the share of that rate that has arrived, and the longest wait in the queue.
fn measure_bottleneck(service_time: Duration) -> (f64, Duration) {
    const ROUND_TRIP: Duration = Duration::from_millis(40);
    const DURATION: Duration = Duration::from_secs(20);
    let mut rng = rand_chacha::ChaCha12Rng::seed_from_u64(0);
    let [mut sender, mut receiver] = [Channel::Log; 2].map(Stream::new);
    let mut in_flight = VecDeque::new();
    let (mut idle_at, mut max_wait, mut received_count) = (Instant(0), Duration::ZERO, 0);
    for now in (0..DURATION.as_micros() as u64).step_by(500).map(Instant) {
        while sender
            .push_message(&[0; MAX_MESSAGE_LENGTH - PREFIX_LENGTH])
            .is_ok()
        {}
        // The least reply timeout of such a link.
        sender.repeat_overdue_segments(now, ROUND_TRIP + RETRANSMISSION_MARGIN);
        while let Some(segment) = sender.poll_segment(now, MAX_MESSAGE_LENGTH) {
            max_wait = max_wait.max(idle_at - now);
            idle_at = idle_at.max(now) + service_time;
            if rng.random_bool(0.98) {
                received_count += receiver.handle_segment(segment).unwrap().len() as u32;
                in_flight.push_back((
                    idle_at + ROUND_TRIP,
                    receiver.poll_acknowledgement().unwrap(),
                ));
            }
        }
        while let Some((_, acknowledgement)) = in_flight.pop_front_if(|(time, _)| *time <= now) {
            sender.handle_acknowledgement(now, &acknowledgement);
        }
    }
    (
        (service_time * received_count).div_duration_f64(DURATION),
        max_wait,
    )
}

#[test]
fn stream_fills_a_slow_link_but_not_its_queue() {
    // 1, 3 and 20 Mbit/s.
    for service_time in [10_000, 3_000, 500].map(Duration::from_micros) {
        let (utilization, max_wait) = measure_bottleneck(service_time);
        println!("{service_time:?}: {utilization:.2}, {max_wait:?}");
        assert!(utilization > 0.8, "{service_time:?}: {utilization}");
        assert!(
            max_wait < Duration::from_millis(100),
            "{service_time:?}: {max_wait:?}"
        );
    }
}
