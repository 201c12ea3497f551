//! Whether two shares differ by more than chance explains.

use serde::Serialize;

/// A count out of a total.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub(super) struct Share {
    pub count: u64,
    pub total: u64,
}

impl std::ops::Add for Share {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { count: self.count + other.count, total: self.total + other.total }
    }
}

impl Share {
    pub fn fraction(self) -> f64 {
        self.count as f64 / self.total as f64
    }

    /// The most that the share of a whole can be, in at least 19 cases of 20, if this is that of a random sample of it.
    /// This is Wilson's bound.
    pub fn upper_bound(self) -> f64 {
        const STANDARD_ERRORS: f64 = 2.0;
        let (count, total, square) = (self.count as f64, self.total as f64, STANDARD_ERRORS.powi(2));
        let spread = STANDARD_ERRORS * (count * (total - count) / total + square / 4.0).sqrt();
        ((count + square / 2.0 + spread) / (total + square)).min(1.0)
    }

    /// Whether this share is above `other` by more than this many standard errors. This is the two-proportion z-test
    /// with Yates's correction, which keeps it cautious when the counts are small.
    pub fn exceeds(self, other: Share, standard_errors: f64) -> bool {
        if self.total == 0 || other.total == 0 {
            return false;
        }
        let [(a, m), (b, n)] = [self, other].map(|share| (share.count as f64, share.total as f64));
        let (pooled, weight) = ((a + b) / (m + n), 1.0 / m + 1.0 / n);
        a / m - b / n - weight / 2.0 > standard_errors * (pooled * (1.0 - pooled) * weight).sqrt()
    }
}
