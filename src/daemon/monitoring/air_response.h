// The parts of a response of /api/air that its clients rely on. docs/privacy.md describes them.
#pragma once

#include <string_view>

namespace viewcast {

// With the state in the body, it shows that a gateway has answered, and not a proxy or a sign-in page.
inline constexpr std::string_view kAirEntityTagPrefix = "\"air-";

// Failed Dependency: only the sources' acknowledgements are missing. The first line says which, and the state follows.
inline constexpr unsigned kMissingSourcesStatusCode = 424;
// Their names follow, separated by ", " and ended by ". ".
inline constexpr std::string_view kMissingSourcesPrefix = "applied, but NOT confirmed by ";
// With an index, the name among those of a replaced gateway process that may still run.
inline constexpr std::string_view kPreviousGatewayPrefix = "previous-gateway-";

// Describes AirStatus::kOffSinceStart.
inline constexpr std::string_view kOffSinceStartNotice =
    "The site has had no `air on` since it started, so nobody outside it receives its cameras or tracks. Run `viewcast "
    "air on`, or use its dashboard's button. An unattended site can set `site.starts_off_air = false`.";

}  // namespace viewcast
