/* Has the rest of SQLite call src/mathematics.rs in the place of the C library. */

#define acos fencepost_acos
#define acosh fencepost_acosh
#define asin fencepost_asin
#define asinh fencepost_asinh
#define atan fencepost_atan
#define atan2 fencepost_atan2
#define atanh fencepost_atanh
#define cos fencepost_cos
#define cosh fencepost_cosh
#define exp fencepost_exp
#define log fencepost_log
#define log10 fencepost_log10
#define log2 fencepost_log2
#define pow fencepost_pow
#define sin fencepost_sin
#define sinh fencepost_sinh
#define tan fencepost_tan
#define tanh fencepost_tanh

double acos(double), acosh(double), asin(double), asinh(double), atan(double), atanh(double);
double cos(double), cosh(double), sin(double), sinh(double), tan(double), tanh(double);
double exp(double), log(double), log10(double), log2(double);
double atan2(double, double), pow(double, double);
