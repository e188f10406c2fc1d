//! Runs blocking jobs outside the thread that serves setpoints. Each class of job has its own quota of
//! threads, so that jobs that wait for a hung disk delay no other class.

use std::sync::Arc;
use tokio::sync::Semaphore;

const CLASS_COUNT: usize = 3;
const THREAD_COUNT_PER_CLASS: usize = 4;
/// One more thread reloads the TLS certificate.
pub(super) const MAX_BLOCKING_THREAD_COUNT: usize = CLASS_COUNT * THREAD_COUNT_PER_CLASS + 1;

#[derive(Clone, Copy)]
pub(super) enum JobClass {
    HistoryRead,
    OutageList,
    ManifestUpdate,
}

pub(super) struct ThreadQuotas([Arc<Semaphore>; CLASS_COUNT]);

impl ThreadQuotas {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| {
            Arc::new(Semaphore::new(THREAD_COUNT_PER_CLASS))
        }))
    }

    pub async fn run_job<T: Send + 'static>(
        &self,
        class: JobClass,
        job: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let permit = self.0[class as usize].clone().acquire_owned().await?;
        tokio::task::spawn_blocking(move || {
            // The thread stays occupied if the request is canceled, so it owns the permit.
            let _permit = permit;
            job()
        })
        .await?
    }
}
