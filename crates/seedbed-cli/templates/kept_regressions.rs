//! `seedbed keep` wrote this test, so that `seedbed-regressions/` cannot outlive the last scenario unnoticed.

#[test]
fn kept_regressions_have_scenarios() {
    seedbed::assert_regressions_have_scenarios();
}
