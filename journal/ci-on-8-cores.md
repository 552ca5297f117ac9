# CI on 8 cores

## Problem

CI went from 32 cores to 8, with the same limit of 90 minutes. On 32 cores, `.ci/run` took 43 to 68 minutes. The release build alone takes 97
CPU-minutes, clang-tidy 19 about 190, and the tests of real processes wait for about 40 minutes.

## What was tried

| Change | Result | Kept |
| --- | --- | --- |
| clang-tidy 22, which skips system headers | 11.5, 6.2 and 12.1 s became 4.5, 2.9 and 4.4 s on three files. Four checks that are new in `bugprone-*` are off | Yes |
| It, with the builtin headers of clang 19 | Every file with Eigen fails | No; they come from `clang-22` |
| Precompiled headers in the sanitizer builds | About 1 s less for each of three files, which took 1.6 to 3.6 s | Yes |
| A unity build | No faster than precompiled headers on four files, and file-local names could clash | No |
| The steps that compute run beside those that wait, each on half of the cores | On 4 cores each, `unit` took 14 minutes, `faults` 5, `platforms` 9 and `external` 28 | Yes |
| `address`, `thread` and `fuzz` in the default run | They took 17 minutes on 32 cores. By estimate, the run would then take over 90 minutes | No |

## Cost

No sanitizer or fuzzer gates a change now. They are unchanged, and `.ci/run address thread fuzz cases` runs them on a larger machine, together with the
load cases and the intermittent known issues, which need 16 cores.

## Questions for a larger machine

One machine of 32 cores answers these for a release. Do 10,000 fresh schedules of each search pass? Do the sanitizers, the load cases and the record check pass on idle cores?
