// Any bytes are ignored as a message or survive formatting, and are rejected as a part's report or yield a take's
// report.
#include "core/base/error.h"
#include "tools/takes/part_report.h"
#include "tools/takes/take_cue.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace viewcast::takes;  // NOLINT(google-build-using-namespace)
  const std::string text = format_take_message(parse_take_message({data, size}));
  VIEWCAST_ASSERT(format_take_message(parse_take_message(viewcast::ByteVector(text.begin(), text.end()))) == text);
  try {
    TakeReport take;
    if (size % 2 == 0) append_take_report(std::string(data, data + size), "input", take);
    const PartReport report = parse_part_report(std::string(data, data + size), "input");
    format_take_report(make_take_report(std::array{report}, report.join_time, report.join_time));
  } catch (const viewcast::InputError&) {
    return 0;
  }
  return 0;
}
