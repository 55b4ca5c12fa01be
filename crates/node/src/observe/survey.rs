//! A costly measurement that is taken on demand, shared, and never waited for long.

use std::time::Duration;

use fencepost_core::{Error, Result};
use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout, timeout_at};

/// Operators look when the store is failing, and must not wait for it.
const WAIT_MAX: Duration = Duration::from_secs(2);
const RUN_TIME_MAX: Duration = Duration::from_secs(20);
/// Where every run is late, one who asks seldom only ever gets the run that it started last time.
const STAND_IN_AGE_MAX: Duration = Duration::from_secs(600);

pub struct Survey<T> {
    measure: Box<dyn Fn() -> BoxFuture<'static, Result<T>> + Send + Sync>,
    latest: Mutex<Option<Run<T>>>,
}

#[derive(Clone)]
struct Run<T> {
    began: Instant,
    result: Shared<BoxFuture<'static, Result<T>>>,
    /// The answer while this run is late: the last run's, with its start, if that was recent.
    meanwhile: Result<(T, Instant)>,
}

impl<T: Clone + Send + Sync + 'static> Survey<T> {
    pub fn new<F: Future<Output = Result<T>> + Send + 'static>(
        measure: impl Fn() -> F + Send + Sync + 'static,
    ) -> Self {
        Self { measure: Box::new(move || measure().boxed()), latest: Mutex::new(None) }
    }

    /// Gives the result with its age. It measures again if that is over `age_max`.
    pub async fn get(&self, age_max: Duration) -> Result<(T, Duration)> {
        let Run { began, result, meanwhile } = self.current(age_max);
        let dated = result.map(|result| Ok((result?, began)));
        let (found, began) = timeout_at(began + WAIT_MAX, dated).await.unwrap_or(meanwhile)?;
        Ok((found, began.elapsed()))
    }

    fn current(&self, age_max: Duration) -> Run<T> {
        let mut latest = self.latest.lock();
        let mut meanwhile = Err(late());
        if let Some(run) = &*latest {
            match (run.result.peek(), run.began.elapsed()) {
                (Some(_), age) if age > STAND_IN_AGE_MAX => {}
                (Some(result), age) if age > age_max => {
                    meanwhile = result.clone().map(|it| (it, run.began))
                }
                _ => return run.clone(),
            }
        }
        let measured = timeout(RUN_TIME_MAX, (self.measure)());
        let result = measured.map(|result| result.unwrap_or_else(|_| Err(late()))).boxed().shared();
        tokio::spawn(result.clone());
        latest.insert(Run { began: Instant::now(), result, meanwhile }).clone()
    }
}

fn late() -> Error {
    Error::Unavailable(
        "the measurement still waits for the object store or a sequencer; ask again".into(),
    )
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn runs_are_shared_and_a_late_one_does_not_hold_the_answer_up() {
        let (runs, age) = (AtomicU64::new(0), Duration::from_secs(5));
        let survey = Survey::new(move || {
            let run = runs.fetch_add(1, Relaxed);
            sleep(Duration::from_secs(run * 3)).map(move |()| Ok(run))
        });
        let get = async || survey.get(age).await.map(|(run, age)| (run, age.as_secs()));
        assert_eq!(tokio::join!(get(), get()), (Ok((0, 0)), Ok((0, 0))));
        sleep(age + Duration::from_secs(1)).await;
        assert_eq!(get().await, Ok((0, 8)));
        sleep(WAIT_MAX).await;
        assert_eq!(get().await, Ok((1, 4)));
        sleep(STAND_IN_AGE_MAX).await;
        assert_eq!(get().await, Err(late()), "an old result must not pass for current");
    }

    #[tokio::test(start_paused = true)]
    async fn one_who_asks_seldom_gets_the_slow_run_that_it_started_last() {
        let survey = Survey::new(|| sleep(3 * WAIT_MAX).map(Ok));
        let (age, gap) = (Duration::from_secs(30), Duration::from_secs(300));
        assert!(survey.get(age).await.is_err());
        for _ in 0..3 {
            sleep(gap).await;
            assert!(survey.get(age).await.is_ok());
        }
    }
}
