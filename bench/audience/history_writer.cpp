#include "history_writer.h"

#include <fmt/format.h>
#include "core/base/xxhash.h"

#include <fstream>

namespace viewcast {
namespace {

uint64_t compute_digest(ByteSpan payload) {
  return XXH3_64bits(payload.data(), payload.size());
}

}  // namespace

void ViewerHistory::record_ranking(TimePoint now, const std::vector<std::string>& ranking) {
  rankings_.push_back({{"time_s", to_seconds(now - plan_.origin_time)}, {"streams", ranking}});
  for (const std::string& name : ranking) stream_names_[parse_stream_name(name).value()] = name;
}

void ViewerHistory::record_event(TimePoint now, const ViewerEvent& event) {
  const auto output = std::back_inserter(lines_);
  fmt::format_to(output, R"({{"time_us":{},"event":)", (now - plan_.origin_time) / 1us);
  switch (event.type) {
    case ViewerEvent::Type::kViewSent: {
      nlohmann::json ranking = nlohmann::json::array();
      for (const StreamId stream : event.ranking) ranking.push_back(stream_names_[stream]);
      fmt::format_to(output, R"("view_sent","view_id":{},"ranking":{})", event.view_id, ranking.dump());
      break;
    }
    case ViewerEvent::Type::kViewAcked:
      fmt::format_to(output, R"("view_acked","view_id":{})", event.view_id);
      break;
    case ViewerEvent::Type::kViewRefused:
      fmt::format_to(output, R"("view_refused","view_id":{},"reason":"{}")", event.view_id,
                     get_reason_name(event.reason));
      break;
    case ViewerEvent::Type::kStreamStatus:
      fmt::format_to(output, R"("stream_status","stream":"{}","state":)", stream_names_[event.stream]);
      lines_ += event.reason == RefusalReason::kNone
                    ? R"("granted")"
                    : fmt::format(R"("refused","reason":"{}")", get_reason_name(event.reason));
      break;
    case ViewerEvent::Type::kInstant:
      fmt::format_to(output, R"("instant","view_id":{},"frames":[)", event.view_id);
      for (const PlayoutFrame& frame : event.frames) {
        if (lines_.back() != '[') lines_ += ',';
        fmt::format_to(output, R"({{"stream":"{}","digest":"{:016x}","upper_digests":[)", stream_names_[frame.stream],
                       compute_digest(frame.payload));
        for (const FrameLayer& layer : frame.upper_layers) {
          if (lines_.back() != '[') lines_ += ',';
          fmt::format_to(output, R"("{:016x}")", compute_digest(layer.payload));
        }
        lines_ += "]}";
      }
      lines_ += ']';
  }
  lines_ += "}\n";
}

void ViewerHistory::write_files(const std::string& name) const {
  std::filesystem::create_directories(plan_.history_directory / "viewers");
  std::ofstream events(plan_.history_directory / "viewers" / (name + ".jsonl"));
  std::ofstream viewers(plan_.history_directory / "viewers.jsonl", std::ios::app);
  events << lines_ << std::flush;
  viewers << nlohmann::json{{"name", name}, {"rankings", rankings_}} << '\n' << std::flush;
  if (!events || !viewers) throw std::runtime_error("cannot write to " + plan_.history_directory.string());
}

}  // namespace viewcast
