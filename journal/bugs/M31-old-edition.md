# M31. `init`'s sample did not compile in the 2015 edition

Status: fixed

Found by the tester of unchecked promises.

## How it showed

`init` exited 0 in such a package, and `cargo test` failed.

## Cause

It did not look at the edition.

## Fix

It refuses, and changes nothing. Cargo has deprecated giving one target another edition.

## Test

`a_package_in_which_the_sample_cannot_work_is_left_alone`.
