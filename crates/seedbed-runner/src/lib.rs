//! Drives a seedbed build to run, replay and shrink.
