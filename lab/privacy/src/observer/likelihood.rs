//! A Bayesian estimator of a settlement balance, from the exact distribution of the masks.
//!
//! An offer is a share of the balance plus two uniform masks, so its density is a trapezoid. A value
//! near an edge of the trapezoid says much more than a linear estimator extracts from it.

use nexbridge_settlement_v1::Lanes;

const CANDIDATE_COUNT: usize = 41;
/// Relative to the plateau. It keeps an offer with an unexpected divisor from excluding the truth.
const MIN_LIKELIHOOD: f64 = 0.01;

/// How a site derives its offers from its balance.
#[derive(Clone, Copy)]
pub struct OfferModel {
    pub divisor: f64,
    pub node_mask_wh: f64,
    pub link_mask_wh: f64,
}

impl OfferModel {
    /// Returns the density of the noise in an offer, relative to its maximum and averaged over
    /// `resolution_wh` of the balance.
    fn compute_likelihood(&self, offer_wh: i64, input_wh: f64, resolution_wh: f64) -> f64 {
        let node_wh = self.node_mask_wh.max(resolution_wh) / self.divisor;
        let link_wh = self.link_mask_wh.max(resolution_wh / self.divisor);
        let noise_wh = offer_wh as f64 - input_wh / self.divisor;
        ((node_wh + link_wh - noise_wh.abs()) / (2.0 * node_wh.min(link_wh)))
            .clamp(MIN_LIKELIHOOD, 1.0)
    }
}

/// The posterior of a constant balance with a uniform prior.
pub struct BalancePosterior {
    step_wh: f64,
    log_likelihoods: [f64; CANDIDATE_COUNT],
}

fn get_candidate(index: usize) -> f64 {
    index as f64 - (CANDIDATE_COUNT / 2) as f64
}

impl BalancePosterior {
    pub fn new(max_balance_wh: f64) -> Self {
        Self {
            step_wh: max_balance_wh / (CANDIDATE_COUNT / 2) as f64,
            log_likelihoods: [0.0; _],
        }
    }

    pub fn add_offer(&mut self, offer: &Lanes, model: &OfferModel) {
        for (index, sum) in self.log_likelihoods.iter_mut().enumerate() {
            let balance_wh = get_candidate(index) * self.step_wh;
            let lanes = [(offer.credit_wh, balance_wh), (offer.debit_wh, -balance_wh)];
            for (offer_wh, input_wh) in lanes {
                *sum += (model.compute_likelihood(offer_wh, input_wh.max(0.0), self.step_wh)).ln();
            }
        }
    }

    pub fn compute_mean_wh(&self) -> f64 {
        let maximum = self.log_likelihoods.into_iter().fold(f64::MIN, f64::max);
        let weights = self.log_likelihoods.map(|value| (value - maximum).exp());
        let moments = (weights.iter().enumerate()).map(|(index, w)| get_candidate(index) * w);
        self.step_wh * moments.sum::<f64>() / weights.iter().sum::<f64>()
    }

    /// Returns the mean, and restores the prior.
    pub fn take_mean_wh(&mut self) -> f64 {
        let mean_wh = self.compute_mean_wh();
        self.log_likelihoods.fill(0.0);
        mean_wh
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{Rng, SeedableRng};

    #[test]
    fn the_posterior_mean_beats_the_mean_of_the_offers() {
        const OFFER_COUNT: usize = 200;
        let model = OfferModel {
            divisor: 6.0,
            node_mask_wh: 200_000.0,
            link_mask_wh: 200_000.0,
        };
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(0);
        let (mut posterior_error, mut linear_error) = (0.0, 0.0);
        for _ in 0..100 {
            let balance_wh: f64 = rng.random_range(-200_000.0..200_000.0);
            let (mut posterior, mut sum_wh) = (BalancePosterior::new(200_000.0), 0);
            for _ in 0..OFFER_COUNT {
                let [credit_wh, debit_wh] = [balance_wh, -balance_wh].map(|input_wh| {
                    let [node_wh, link_wh] = [(); 2].map(|()| rng.random_range(-2e5..2e5));
                    ((input_wh.max(0.0) + node_wh) / model.divisor + link_wh) as i64
                });
                let offer = Lanes {
                    credit_wh,
                    debit_wh,
                    ..Lanes::default()
                };
                posterior.add_offer(&offer, &model);
                sum_wh += credit_wh - debit_wh;
            }
            let linear_wh = sum_wh as f64 * model.divisor / OFFER_COUNT as f64;
            posterior_error += (posterior.compute_mean_wh() - balance_wh).powi(2);
            linear_error += (linear_wh - balance_wh).powi(2);
        }
        let ratio = (posterior_error / linear_error).sqrt();
        assert!(ratio < 0.6, "the ratio of the errors is {ratio}");
    }
}
