use super::lanes::build_sum_settings;
use super::*;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

/// Sites 0 and 1. Each has a link to site 2, which never answers.
struct Pair {
    sites: [Clearing; 2],
    now: Instant,
    rng: ChaCha8Rng,
}

impl Pair {
    fn enter_attempt(
        &mut self,
        site: usize,
        number: u16,
        is_initiator: bool,
        is_usable: [bool; 2],
    ) {
        let id = AttemptId {
            interval: 0,
            number,
            priority: 0,
            tiebreaker: 0,
        };
        let peers = vec![(1 - site as SiteId, is_usable[0]), (2, is_usable[1])];
        let (contribution, settings) = ((Lanes::default(), peers), build_sum_settings());
        let attempt = (id, is_initiator);
        self.sites[site].enter_attempt(self.now, attempt, contribution, settings, &mut self.rng);
    }

    fn run_for(&mut self, duration_ms: u64) {
        for site in (0..duration_ms / 10).map(|step| step as usize % 2) {
            self.now += Duration::from_millis(10);
            self.sites[site].advance_attempt(self.now, |_, _| None, &mut self.rng);
            for (peer, message) in std::mem::take(&mut self.sites[site].messages) {
                if let Some(peer) = self.sites.get_mut(peer as usize) {
                    peer.handle_message(self.now, site as SiteId, &message, &mut self.rng);
                }
            }
        }
    }
}

#[test]
fn site_restarts_if_the_peer_that_it_waits_for_has_left_the_attempt() {
    // Site 0 is the parent. The site that waits for site 2 blocks the other, and then leaves.
    for leaving_site in [0, 1] {
        let mut pair = Pair {
            sites: Default::default(),
            now: Instant::default(),
            rng: ChaCha8Rng::seed_from_u64(1),
        };
        for site in [0, 1] {
            pair.enter_attempt(site, 0, site == 0, [true, site == leaving_site]);
        }
        pair.run_for(3_000);
        assert!(!pair.sites[1 - leaving_site].needs_restart(pair.now));
        pair.enter_attempt(leaving_site, 1, true, [false, false]);
        pair.run_for(5_000);
        assert!(
            pair.sites[1 - leaving_site].needs_restart(pair.now),
            "site {leaving_site} has left"
        );
    }
}
