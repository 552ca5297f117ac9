// Draws a small scenario with faults from a seed. Every schedule has the same phases, counted back from its end:
//
//   faults and view changes | kRecoveryTime | kMeasurementTime | kDrainTime
//
// The last fault heals, on a whole second, where kRecoveryTime begins. Quality is compared with that of a run without
// faults during kMeasurementTime. Then every viewer clears its view, and by the end no subscription may be left.
#pragma once

#include "core/base/random.h"
#include "core/base/units.h"
#include "lab/scenario/scenario.h"

namespace viewcast::fault_search {

inline constexpr std::chrono::seconds kRecoveryTime{5};
inline constexpr std::chrono::seconds kMeasurementTime{2};
inline constexpr std::chrono::seconds kDrainTime{3};
inline constexpr std::chrono::seconds kAudienceLeadTime{2};

scenario::Scenario generate_schedule(uint64_t seed);

// Draws a schedule of the second family, which has relays, dial-out sites, at times a large space, and faults that
// never heal. The last of those starts before kRecoveryTime begins.
scenario::Scenario generate_lasting_schedule(uint64_t seed);

// Draws a schedule of the third family, which has edges and spectators. Its faults hit those too. The spectators'
// phases end kAudienceLeadTime before the others', because edges keep their subscriptions for longer.
scenario::Scenario generate_audience_schedule(uint64_t seed);

// Whether the schedule's name starts with "lasting_". In any other schedule, a fault without an end is not excused.
bool is_lasting_schedule(const scenario::Scenario& schedule);

// Draws only the faults, in place of the events after time 0 of `base`, whose view changes are compressed into the time
// of the faults. Throws InputError if `base` lacks a link, a camera or a viewer.
scenario::Scenario generate_schedule(uint64_t seed, scenario::Scenario base);

}  // namespace viewcast::fault_search
