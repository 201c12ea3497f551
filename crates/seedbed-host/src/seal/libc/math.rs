//! Floating-point functions from one software implementation, compiled into the build.
//!
//! The C library picks its code by processor and changes it between releases, and the last bit of
//! `ln`, `exp` and `powf` changes with it. Functions that IEEE 754 defines exactly, such as `sqrt`,
//! are left alone, except for `fma`: a processor without that instruction gets a routine that does not
//! always agree with it. These definitions serve the whole executable, sealed or not.

use std::ffi::c_int;

macro_rules! serve {
    ($type:ty, $arguments:tt: $($name:ident)*) => { $(serve!(@one $type, $name, $arguments);)* };
    (@one $type:ty, $name:ident, ($($argument:ident),*)) => {
        #[unsafe(no_mangle)]
        extern "C" fn $name($($argument: $type),*) -> $type {
            libm::$name($($argument),*)
        }
    };
}

serve!(f64, (x): acos acosh asin asinh atan atanh cbrt cos cosh erf erfc exp exp10 exp2 expm1);
serve!(f64, (x): lgamma log log10 log1p log2 sin sinh tan tanh tgamma);
serve!(f64, (x, y): atan2 hypot pow);
serve!(f32, (x): acosf acoshf asinf asinhf atanf atanhf cbrtf cosf coshf erff erfcf expf exp10f exp2f);
serve!(f32, (x): expm1f lgammaf logf log10f log1pf log2f sinf sinhf tanf tanhf tgammaf);
serve!(f32, (x, y): atan2f hypotf powf);

/// `libm` uses the instruction where there is one, and its routine prefers other NaNs.
#[unsafe(no_mangle)]
extern "C" fn fma(x: f64, y: f64, z: f64) -> f64 {
    let result = libm::fma(x, y, z);
    if result.is_nan() { f64::NAN } else { result }
}

/// The routine in `libm` and in Rust's runtime rounds some subnormal results twice. Here the product is
/// exact, and an inexact sum is given an odd last bit, so that narrowing it never meets a false tie.
#[unsafe(no_mangle)]
extern "C" fn fmaf(x: f32, y: f32, z: f32) -> f32 {
    let (product, z) = (f64::from(x) * f64::from(y), f64::from(z));
    let sum = product + z;
    let (larger, smaller) = if product.abs() > z.abs() { (product, z) } else { (z, product) };
    let lost = smaller - (sum - larger);
    let odd = match sum.to_bits() & 1 {
        0 if sum.is_finite() && lost > 0.0 => sum.next_up(),
        0 if sum.is_finite() && lost < 0.0 => sum.next_down(),
        _ => sum,
    };
    if odd.is_nan() { f32::NAN } else { odd as f32 }
}

#[unsafe(no_mangle)]
extern "C" fn sincos(x: f64, sine: &mut f64, cosine: &mut f64) {
    (*sine, *cosine) = libm::sincos(x);
}

#[unsafe(no_mangle)]
extern "C" fn sincosf(x: f32, sine: &mut f32, cosine: &mut f32) {
    (*sine, *cosine) = libm::sincosf(x);
}

#[unsafe(no_mangle)]
extern "C" fn lgamma_r(x: f64, sign: &mut c_int) -> f64 {
    let value;
    (value, *sign) = libm::lgamma_r(x);
    value
}

#[unsafe(no_mangle)]
extern "C" fn lgammaf_r(x: f32, sign: &mut c_int) -> f32 {
    let value;
    (value, *sign) = libm::lgammaf_r(x);
    value
}
