//! The numbers that a run reports.

use super::handle::Sim;
use crate::Launch;
use seedbed_format::Measurement;

impl<L: Launch> Sim<L> {
    /// Reports a number or a [`Duration`](std::time::Duration) in the run's verdict. A sweep's report gives its
    /// percentiles. A later value replaces an earlier one of the same name.
    ///
    /// # Panics
    /// If the value is not finite, the name has over 200 bytes, or the run has reported 100 other names.
    #[track_caller]
    pub fn measure(&mut self, name: &str, value: impl Into<Measurement>) {
        const NAME_BYTES_MAX: usize = Measurement::NAME_BYTES_MAX;
        const COUNT_MAX: usize = Measurement::COUNT_MAX;
        let (measurement, all) = (value.into(), &mut self.coverage.measurements);
        assert!(name.len() <= NAME_BYTES_MAX, "a measurement's name may have at most {NAME_BYTES_MAX} bytes");
        assert!(measurement.value.is_finite(), "the measurement `{name}` is {}", measurement.value);
        assert!(
            all.len() < COUNT_MAX || all.contains_key(name),
            "a run may report at most {COUNT_MAX} measurements"
        );
        all.insert(name.into(), measurement);
    }
}
