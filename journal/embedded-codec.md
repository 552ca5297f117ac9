# The embedded wavelet codec

`sdk/wavelet` is the coder of payload version 3. [That entry](payload-version-3.md) has the container, the later tuning and
the current figures.

**Problem.** Our prototype had the right sizes, but it had global buffers, validated nothing, and decoded three to four
times more slowly than version 2. Over half of that time did not depend on the stream's size.

**Changes from the prototype.** They were measured together, not one by one.

- The four components share one shape, so they are the lanes of one SIMD vector, and the transform runs once. The
  compilers' vector extensions need no dispatch, and also give WebAssembly SIMD.
- Only foreground samples are stored. A split writes through one cursor for each column.
- Shapes are bit images. A band's shape is word-wide logic on a transposed image.
- The refinement pass walks a list of significant coefficients.
- Colour may have 2 or 4 times the resolution of depth, and a decoder may stop up to three levels early.

**Measurements.** The four masked recordings of persons that the prototype was tuned on, without the container's
calibration of about 100 bytes. Times are medians on a busy AMD EPYC, in three alternating runs. The prototype was built
with Clang for x86-64-v3, and this coder with GCC for the baseline x86-64.

| | `turn` | `wave` | `walk` | `cello` |
| --- | --- | --- | --- | --- |
| kB at 35 dB and a depth error of one pixel width | 2.21 | 2.48 | 10.97 | 2.77 |
| dB and mm at 8,333 bytes | 41.8, 0.84 | 43.3, 2.08 | 34.0, 5.93 | 46.1, 1.53 |
| The prototype's | 41.7, 0.83 | 43.1, 2.03 | 33.9, 5.87 | 46.0, 1.51 |
| Encoding at that size, ms | 4.1 to 4.2 | 2.4 to 3.4 | 3.5 to 5.0 | 1.3 |
| Decoding time, of the prototype's | 0.75 to 0.78 | 0.81 to 0.93 | 0.58 to 0.68 | 0.73 to 0.80 |
| The same in Chromium 156 | 0.63 to 0.75 | 0.57 to 0.71 | 0.50 to 0.58 | 0.80 to 0.82 |
| Decoding 2,000 bytes at half the resolution, ms | 1.0 | 0.7 to 0.8 | 1.0 to 1.3 | 0.4 |

The required decoding time is 0.7 of the prototype's, so only `walk` meets it natively.

**The bottleneck.** The bit planes take 55% of the decoding time, the synthesis 17% and the shape 11%. Clang and AVX2
together lower the ratio by at most 0.05. The range coder's serial dependency and its unpredictable branches bound the
bit planes. Untried: signs and refinement bits without a model, and two interleaved coders. Most of the synthesis is its
gather through the cursors.
