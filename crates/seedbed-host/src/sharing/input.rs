//! The arguments of shared functions, as bytes.

use crate::seal::traps::probe;

/// A call with a longer slice is not shared. Its length may be garbage, which would use up the memory limit.
const LENGTH_MAX: usize = 16 << 20;

/// A value on which a shared result can be keyed.
///
/// `Hash` would not do, since a type may leave out of its hash what a function can tell apart.
pub trait Input {
    /// Appends bytes that differ for any two values that a function could tell apart. No value's bytes may begin with
    /// another's.
    fn write(&self, key: &mut Vec<u8>);

    /// Writes each value. Bytes do it in one step.
    #[doc(hidden)]
    fn write_each(values: &[Self], key: &mut Vec<u8>)
    where
        Self: Sized,
    {
        values.iter().for_each(|value| value.write(key));
    }
}

impl Input for u8 {
    #[inline]
    fn write(&self, key: &mut Vec<u8>) {
        key.push(*self);
    }

    #[inline]
    fn write_each(bytes: &[u8], key: &mut Vec<u8>) {
        key.extend_from_slice(bytes);
    }
}

macro_rules! numbers {
    ($($number:ty),*) => {$(
        impl Input for $number {
            #[inline]
            fn write(&self, key: &mut Vec<u8>) {
                key.extend_from_slice(&self.to_le_bytes());
            }
        }
    )*};
}

numbers!(u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize, f32, f64);

impl Input for bool {
    fn write(&self, key: &mut Vec<u8>) {
        key.push(u8::from(*self));
    }
}

impl<T: Input, const LENGTH: usize> Input for [T; LENGTH] {
    fn write(&self, key: &mut Vec<u8>) {
        T::write_each(self, key);
    }
}

impl<T: Input> Input for [T] {
    fn write(&self, key: &mut Vec<u8>) {
        if self.len() > LENGTH_MAX {
            probe::give_up();
        }
        self.len().write(key);
        T::write_each(self, key);
    }
}

impl<T: Input> Input for Vec<T> {
    fn write(&self, key: &mut Vec<u8>) {
        self.as_slice().write(key);
    }
}

impl Input for str {
    fn write(&self, key: &mut Vec<u8>) {
        self.as_bytes().write(key);
    }
}

impl<T: Input> Input for Option<T> {
    fn write(&self, key: &mut Vec<u8>) {
        self.as_slice().write(key);
    }
}

impl<T: Input + ?Sized> Input for &T {
    fn write(&self, key: &mut Vec<u8>) {
        T::write(self, key);
    }
}

impl Input for () {
    fn write(&self, _: &mut Vec<u8>) {}
}

/// Implements the trait for a tuple, and for each shorter one.
macro_rules! tuples {
    () => {};
    ($first:ident $($rest:ident)*) => {
        impl<$first: Input, $($rest: Input),*> Input for ($first, $($rest,)*) {
            #[expect(non_snake_case)]
            fn write(&self, key: &mut Vec<u8>) {
                let ($first, $($rest,)*) = self;
                $first.write(key);
                $($rest.write(key);)*
            }
        }
        tuples!($($rest)*);
    };
}

tuples!(A B C D E F G H);

#[cfg(test)]
mod tests {
    use super::*;

    fn key(input: impl Input) -> Vec<u8> {
        let mut key = Vec::new();
        input.write(&mut key);
        key
    }

    #[test]
    fn neighbouring_inputs_do_not_run_together() {
        assert_ne!(key(("ab", "c")), key(("a", "bc")));
        assert_ne!(key((None::<u8>, Some(0u8))), key((Some(0u8), None::<u8>)));
        assert_ne!(key(vec![vec![1u8], vec![]]), key(vec![vec![], vec![1u8]]));
        assert_ne!(key(0.0f64), key(-0.0f64));
    }
}
