#include "tools/space/expiry_text.h"

#include <fmt/format.h>

#include <regex>

#include "core/base/error.h"

namespace viewcast {

std::chrono::sys_seconds parse_expiry_time(const std::string& text, std::chrono::sys_seconds now) {
  namespace chrono = std::chrono;
  constexpr size_t kMaxTextLength = 32;
  static const std::regex kDurationPattern(R"((\d{1,5})m|(\d{1,5})h|(\d{1,5})d)", std::regex::icase);
  static const std::regex kTimePattern(
      R"((2\d{3}|3000)-(\d\d)-(\d\d)[T ]([01]\d|2[0-3]):([0-5]\d)(?::([0-5]\d))?(?:Z|([+-])([01]\d):([0-5]\d)))",
      std::regex::icase);
  const std::string bounded_text = text.substr(0, kMaxTextLength);
  std::smatch match;
  const auto get_number = [&match](size_t index) { return match[index].matched ? std::stoi(match[index]) : 0; };
  if (std::regex_match(bounded_text, match, kDurationPattern)) {
    return now + chrono::minutes(get_number(1)) + chrono::hours(get_number(2)) + chrono::days(get_number(3));
  }
  if (std::regex_match(bounded_text, match, kTimePattern)) {
    const chrono::year_month_day date = chrono::year(get_number(1)) / get_number(2) / get_number(3);
    const auto offset = (chrono::hours(get_number(8)) + chrono::minutes(get_number(9))) * (match[7] == "-" ? -1 : 1);
    const auto time_of_day =
        chrono::hours(get_number(4)) + chrono::minutes(get_number(5)) + chrono::seconds(get_number(6));
    // The ledger stores the time in UTC, which an offset can move from the year 2999 to 3000.
    constexpr chrono::sys_days kEndDate = chrono::year(3000) / 1 / 2;
    const auto time = chrono::sys_days(date) + time_of_day - offset;
    if (date.ok() && time < kEndDate) return time;
  }
  throw InputError(fmt::format(
      "expiry {:?}: expected a duration such as 90m, 12h or 7d, or a time with its offset such as 2027-03-01T18:30Z or "
      "2027-03-01T19:30+01:00",
      bounded_text));
}

}  // namespace viewcast
