// The fourth family of schedules: reliable subscriptions to data tracks, without cameras.
//
// Its sites often meet only through relays, and its faults are gateway faults and partitions of up to 80 s. The
// publishers and subscribers follow from the schedule's seed and sites, so a stored schedule replays them too. Most
// publishers are short-lived, and each replaces the previous one of its track.
#pragma once

#include "lab/fault_search/schedule_check.h"

namespace viewcast::fault_search {

scenario::Scenario generate_track_schedule(uint64_t seed);

// Whether the schedule's name starts with "track_".
bool is_track_schedule(const scenario::Scenario& schedule);

// The failure kinds are those of check_reliable_subscriber.
Verdict check_track_schedule(const scenario::Scenario& schedule);

}  // namespace viewcast::fault_search
