//! Runs the shards window by window. No datagram that is sent in a window arrives in the same
//! window, so the shards of one window may run in any order and on any thread.
//!
//! Each thread starts with the same shards in every window, which keeps them in its cache, and then
//! takes over those that other threads have not started. See `journal/simulator-parallelism.md`.

use crate::clock::NEVER;
use crate::shard::Shard;
use crate::world::{Window, World};
use nexbridge_types::Instant;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

/// With fewer shards, a window has too little work to divide.
const MIN_PARALLEL_SHARD_COUNT: usize = 4;
/// A thread that has waited for this many spins yields its core instead.
const MAX_SPIN_COUNT: u32 = 200;
/// A value of `Progress::window_index` that tells the threads to return.
const STOPPED: u64 = u64::MAX;

/// Aligned so that no two slots share a cache line.
#[repr(align(128))]
struct Slot<'a> {
    /// The index of the first window for which no thread has claimed the shard.
    unclaimed_index: AtomicU64,
    shard: Mutex<&'a mut Shard>,
}

#[repr(align(128))]
struct Progress {
    window_index: AtomicU64,
    window_end: AtomicU64,
}

struct Executor<'a> {
    world: &'a World,
    end: Instant,
    slots: Vec<Slot<'a>>,
    progress: Progress,
    unfinished_count: AtomicUsize,
    next_event_time: AtomicU64,
}

/// Stops the other threads when one returns, so that a panic propagates instead of blocking them.
struct StopGuard<'a>(&'a Progress);

impl Drop for StopGuard<'_> {
    fn drop(&mut self) {
        self.0.window_index.store(STOPPED, Release);
    }
}

/// Runs every event from `start` until before `end`. `window_index` counts the windows of all calls.
/// Then calls `finish_shard` for each shard, on the thread that has it in its cache.
pub fn run_windows(
    shards: &mut [Shard],
    world: &World,
    (start, end): (Instant, Instant),
    window_index: &mut u64,
    is_parallel: bool,
    finish_shard: impl Fn(&mut Shard) + Sync,
) {
    if start >= end {
        return shards.iter_mut().for_each(finish_shard);
    }
    let build_slot = |shard| Slot {
        unclaimed_index: AtomicU64::new(*window_index),
        shard: Mutex::new(shard),
    };
    let executor = Executor {
        world,
        end,
        unfinished_count: AtomicUsize::new(shards.len()),
        slots: shards.iter_mut().map(build_slot).collect(),
        progress: Progress {
            window_index: AtomicU64::new(*window_index),
            window_end: AtomicU64::new(end.min(start + world.lookahead).0),
        },
        next_event_time: AtomicU64::new(NEVER.0),
    };
    let run_thread = |thread_index: usize, thread_count| {
        let [first, last] = [thread_index, thread_index + 1]
            .map(|index| index * executor.slots.len() / thread_count);
        executor.run_thread(first..last);
        for slot in &executor.slots[first..last] {
            finish_shard(&mut slot.shard.lock().expect("no thread has panicked"));
        }
    };
    if is_parallel && executor.slots.len() >= MIN_PARALLEL_SHARD_COUNT {
        rayon::broadcast(|context| {
            let thread_count = context.num_threads().min(executor.slots.len());
            if context.index() < thread_count {
                run_thread(context.index(), thread_count);
            }
        });
    } else {
        run_thread(0, 1);
    }
    *window_index = executor.slots[0].unclaimed_index.load(Relaxed);
}

impl Executor<'_> {
    fn run_thread(&self, own_slots: Range<usize>) {
        let _guard = StopGuard(&self.progress);
        let slot_count = self.slots.len();
        let (first, last) = (own_slots.start, own_slots.end);
        let mut index = self.progress.window_index.load(Acquire);
        while index != STOPPED {
            // If `window_end` is already that of a later window, every claim below fails.
            let window = Window {
                index,
                end: Instant(self.progress.window_end.load(Relaxed)),
            };
            let (mut finished_count, mut next_event_time) = (0, NEVER);
            for slot_index in (first..last)
                .chain((0..first).rev())
                .chain((last..slot_count).rev())
            {
                let Slot {
                    unclaimed_index,
                    shard,
                } = &self.slots[slot_index];
                if unclaimed_index.load(Relaxed) == index
                    && unclaimed_index
                        .compare_exchange(index, index + 1, Relaxed, Relaxed)
                        .is_ok()
                {
                    let mut shard = shard.lock().expect("no thread has panicked");
                    next_event_time = next_event_time.min(shard.run_window(self.world, window));
                    finished_count += 1;
                }
            }
            if finished_count > 0 {
                self.next_event_time.fetch_min(next_event_time.0, Relaxed);
                // A window waits for its shards and not for threads, so a preempted idle thread delays nothing.
                if self.unfinished_count.fetch_sub(finished_count, AcqRel) == finished_count
                    && !self.start_next_window(window)
                {
                    return;
                }
            }
            index = self.wait_for_window_after(index);
        }
    }

    /// Skips the time in which nothing happens. Returns false if no window remains.
    fn start_next_window(&self, previous: Window) -> bool {
        let start = Instant(self.next_event_time.swap(NEVER.0, Relaxed)).max(previous.end);
        if start >= self.end {
            return false;
        }
        self.unfinished_count.store(self.slots.len(), Relaxed);
        self.progress
            .window_end
            .store(self.end.min(start + self.world.lookahead).0, Relaxed);
        self.progress
            .window_index
            .fetch_max(previous.index + 1, Release);
        true
    }

    fn wait_for_window_after(&self, previous_index: u64) -> u64 {
        let mut spin_count = 0;
        loop {
            match self.progress.window_index.load(Acquire) {
                index if index != previous_index => return index,
                _ if spin_count < MAX_SPIN_COUNT => {
                    spin_count += 1;
                    std::hint::spin_loop();
                }
                _ => std::thread::yield_now(),
            }
        }
    }
}
