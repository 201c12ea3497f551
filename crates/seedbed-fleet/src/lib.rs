//! Sweeps seedbed runs over many machines, with one durable verdict each.
