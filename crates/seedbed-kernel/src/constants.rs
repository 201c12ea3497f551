//! The names of C's constants, so that a refusal can say what was asked for.

/// Constants with their names.
pub(crate) type Names<T> = &'static [(T, &'static str)];

/// Makes [`Names`] of constants that are in scope.
macro_rules! names {
    ($($name:ident),* $(,)?) => { &[$(($name, stringify!($name))),*] };
}
pub(crate) use names;

pub(crate) fn name_in<T: PartialEq>(names: Names<T>, value: T) -> Option<&'static str> {
    names.iter().find(|entry| entry.0 == value).map(|entry| entry.1)
}
