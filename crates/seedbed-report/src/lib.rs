//! Renders seedbed failures and sweeps.
