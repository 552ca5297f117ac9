#!/usr/bin/env bash
# Usage: scripts/search_planted_bugs.sh [--lasting] [SCHEDULE_COUNT [PATCH...]]
#
# Shows that the fault search can fail. Builds the committed sources in a temporary directory, applies each patch of
# tests/lab/fault_search/planted_bugs in turn, and searches the same seeds. Exits 1 if the search fails without a patch or
# passes with one. --lasting selects that family and its patches; as its search may hit open bugs, each patch must fail a
# seed that passes without it. SCHEDULE_COUNT defaults to 300, or to 1000 with --lasting. CMAKE_BUILD_PARALLEL_LEVEL
# limits the number of jobs.
set -euo pipefail
repository=$(realpath "$(dirname "${BASH_SOURCE[0]}")/..")
family_options=()
default_schedule_count=300
patch_directory=$repository/tests/lab/fault_search/planted_bugs
if [[ ${1:-} == --lasting ]]; then
  family_options=(--lasting)
  patch_directory+=/lasting
  default_schedule_count=1000
  shift
fi
readonly repository schedule_count=${1:-$default_schedule_count} job_count=${CMAKE_BUILD_PARALLEL_LEVEL:-$(nproc)}
(($# > 1)) || set -- "$schedule_count" "$patch_directory"/*.patch
mapfile -t patches < <(realpath "${@:2}")

work_directory=$(mktemp --directory)
trap 'rm -rf "$work_directory"' EXIT
git -C "$repository" archive HEAD | tar --extract --directory "$work_directory"
cd "$work_directory"
export CCACHE_BASEDIR=$work_directory
cmake -B build -G Ninja -DVIEWCAST_BUILD_TESTS=OFF -DVIEWCAST_BUILD_WEB=OFF >/dev/null

# Usage: search_schedules LABEL. Prints the number of failures of each kind, sets failure_count and writes
# the file failed_seeds.
search_schedules() {
  cmake --build build --target viewcast viewcast-lab --parallel "$job_count" >build.log || { cat build.log && exit 2; }
  build/viewcast search-faults "${family_options[@]}" --count "$schedule_count" --jobs "$job_count" \
    >search.log 2>/dev/null || (($? == 1))
  awk '/^seed / && !/below the recovery target/ { print $2 }' search.log | sort >failed_seeds
  failure_count=$(awk '/ schedules failed;/ { print $1 }' search.log)
  echo "$1: $failure_count of $schedule_count schedules failed"
  grep '^ ' search.log || true
}

exit_code=0
search_schedules "no patch"
((failure_count == 0 || ${#family_options[@]} > 0)) || exit_code=1
mv failed_seeds unpatched_failed_seeds
for patch_path in "${patches[@]}"; do
  patch --quiet --strip=1 --no-backup-if-mismatch --input="$patch_path"
  search_schedules "$(basename "$patch_path" .patch)"
  [[ -n $(comm -13 unpatched_failed_seeds failed_seeds) ]] || exit_code=1
  patch --quiet --strip=1 --no-backup-if-mismatch --input="$patch_path" --reverse
done
exit $exit_code
