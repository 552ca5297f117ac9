#!/usr/bin/env bash
# Usage: run_fuzzer.sh EXECUTABLE [LIBFUZZER OPTION...]
# Runs a fuzz target on a new corpus that starts from its samples in fuzz/samples/NAME. A failing input is written next
# to the executable.
set -euo pipefail

executable=$1
shift
samples=$(dirname "${BASH_SOURCE[0]}")/samples/$(basename "$executable" _fuzzer)
rm -rf "$executable.corpus"
mkdir "$executable.corpus"
[[ ! -d $samples ]] || cp -L "$samples"/* "$executable.corpus"
echo "Running $executable"
exec "$executable" -artifact_prefix="$executable-" "$@" "$executable.corpus"
