//! Runs each attempt of a seedbed build in a sealed process.
