//! The mathematical functions that SQLite calls, as `c/mathematics.h` arranges.
//!
//! A C library rounds these in its own way, and glibc also goes by the processor. `libm` gives the
//! same bits everywhere. The others, such as `sqrt` and `fmod`, have only one right result.

macro_rules! export {
    ($($name:ident($($argument:ident),+)),+ $(,)?) => {$(
        #[unsafe(export_name = concat!("fencepost_", stringify!($name)))]
        extern "C" fn $name($($argument: f64),+) -> f64 {
            libm::$name($($argument),+)
        }
    )+};
}

export! {
    acos(x), acosh(x), asin(x), asinh(x), atan(x), atan2(y, x), atanh(x), cos(x), cosh(x), exp(x),
    log(x), log10(x), log2(x), pow(x, y), sin(x), sinh(x), tan(x), tanh(x),
}
