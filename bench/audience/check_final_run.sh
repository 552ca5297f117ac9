#!/usr/bin/env bash
# Usage: check_final_run.sh DIRECTORY CHECKER...
# On 32 cores, runs 8 studios and 10,000 spectators on 5 edges in 2 sites, and cuts one edge's power at the peak. It then
# runs `CHECKER... DIRECTORY/shardN` on each of the clients' records, which take 3 GB, and fails if any such run does.
# An example of CHECKER is `build/viewcast check`. Further options of run_audience.py go into AUDIENCE_OPTIONS.
set -euo pipefail

directory=$1
shift
read -ra options <<< "${AUDIENCE_OPTIONS:-}"
status=0
"$(dirname "${BASH_SOURCE[0]}")/run_audience.py" --studio-count 8 --camera-count 10 --spectator-count 10000 \
  --studio-cores 10-11 --edge-cores 0-1 2-3 4-5 6-7 8-9 --edges-per-site 3 --load-cores 12-31 --window-s 21 \
  --fault power --history-directory "$directory" "${options[@]}" || status=$?
printf '%s\0' "$directory"/shard* | xargs --null --max-args=1 --max-procs="$(nproc)" "$@"
exit "$status"
