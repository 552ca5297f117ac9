#include "lab/history/history_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <nlohmann/json.hpp>

#include "core/base/error.h"
#include "platform/files/bounded_json.h"
#include "platform/files/write_file.h"

namespace viewcast::history {
namespace {

constexpr const char* kUnfinishedFileName = "unfinished";
constexpr const char* kEndsFileName = "history_ends.jsonl";

namespace fs = std::filesystem;
using Json = nlohmann::json;

constexpr size_t kMaxLineSize = 1 << 20;
constexpr int64_t kMaxMagnitude = int64_t{1} << 53;

std::string quote_text(const std::string& text) {
  const auto is_plain = [](char byte) { return byte >= ' ' && byte <= '~' && byte != '"' && byte != '\\'; };
  if (std::ranges::all_of(text, is_plain)) return '"' + text + '"';
  return Json(text).dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string format_layer(const CapturedLayer& layer) {
  return fmt::format(R"("digest":"{:016x}","size":{},"keyframe":{})", layer.digest, layer.size, layer.is_keyframe);
}

std::string format_delivered_frame(const DeliveredFrame& frame) {
  std::string text = fmt::format(R"({{"stream":{},"digest":"{:016x}")", quote_text(frame.stream), frame.digest);
  if (!frame.upper_digests.empty()) {
    text += fmt::format(R"(,"upper_digests":["{:016x}"])", fmt::join(frame.upper_digests, R"(",")"));
  }
  return text + '}';
}

// These two return further members of an object, each after a comma, and omit default values.
std::string format_detail(const RefusalDetail& detail) {
  if (detail == RefusalDetail{}) return "";
  return fmt::format(R"(,"detail":{{"cause":{},"site":{},"peer_site":{},"delay_us":{},"loss_percent":{}}})",
                     quote_text(detail.cause), quote_text(detail.site), quote_text(detail.peer_site),
                     detail.delay.count(), detail.loss_percent);
}

std::string format_timing(const TimingClaim& timing) {
  std::string text;
  if (timing.is_deadline_verified) text += R"(,"deadline_verified":true)";
  if (timing.is_window_verified) text += R"(,"window_verified":true)";
  if (timing.max_spread) text += fmt::format(R"(,"max_spread_us":{})", timing.max_spread->count());
  return text;
}

struct EventFormatter {
  int64_t time_us;

  [[nodiscard]] std::string format_event(std::string_view event_name, std::string_view fields) const {
    return fmt::format("{{\"event\":\"{}\",\"time_us\":{},{}}}\n", event_name, time_us, fields);
  }
  std::string operator()(const ViewSent& event) const {
    std::vector<std::string> names(event.ranking.size());
    std::ranges::transform(event.ranking, names.begin(), quote_text);
    return format_event("view_sent",
                        fmt::format(R"("view_id":{},"ranking":[{}])", event.view_id, fmt::join(names, ",")));
  }
  std::string operator()(const ViewAcked& event) const {
    return format_event("view_acked", fmt::format(R"("view_id":{})", event.view_id));
  }
  std::string operator()(const ViewRefused& event) const {
    return format_event("view_refused",
                        fmt::format(R"("view_id":{},"reason":{})", event.view_id, quote_text(event.reason)));
  }
  std::string operator()(const StreamStatus& event) const {
    const std::string state = event.is_granted
                                  ? R"("granted")"
                                  : R"("refused","reason":)" + quote_text(event.reason) + format_detail(event.detail);
    return format_event("stream_status", fmt::format(R"("stream":{},"state":{})", quote_text(event.stream), state));
  }
  std::string operator()(const Instant& event) const {
    std::vector<std::string> frames(event.frames.size());
    std::ranges::transform(event.frames, frames.begin(), format_delivered_frame);
    return format_event("instant", fmt::format(R"("view_id":{},"frames":[{}]{})", event.view_id, fmt::join(frames, ","),
                                               format_timing(event.timing)));
  }
  std::string operator()(const Stall& event) const {
    return format_event("stall", fmt::format(R"("duration_us":{})", event.duration.count()));
  }
};

[[noreturn]] void reject_field(const char* field, const Json& value, std::string_view expected) {
  throw InputError(fmt::format("field \"{}\" is {:.80}, expected {}", field, value.dump(), expected));
}

const Json& get_field(const Json& object, const char* field) {
  const auto found = object.find(field);
  if (found == object.end()) throw InputError(fmt::format("field \"{}\" is missing", field));
  return *found;
}

const std::string& get_text(const Json& object, const char* field) {
  const Json& value = get_field(object, field);
  if (!value.is_string()) reject_field(field, value, "a string");
  return value.get_ref<const std::string&>();
}

const Json& get_array(const Json& object, const char* field) {
  const Json& value = get_field(object, field);
  if (!value.is_array()) reject_field(field, value, "an array");
  return value;
}

int64_t get_integer(const Json& object, const char* field, int64_t minimum = -kMaxMagnitude,
                    int64_t maximum = kMaxMagnitude) {
  const Json& value = get_field(object, field);
  if (!value.is_number() || value.get<double>() < static_cast<double>(minimum) ||
      value.get<double>() > static_cast<double>(maximum)) {
    reject_field(field, value, fmt::format("a number from {} to {}", minimum, maximum));
  }
  return value.get<int64_t>();
}

bool get_boolean(const Json& object, const char* field) {
  const Json& value = get_field(object, field);
  if (!value.is_boolean()) reject_field(field, value, "true or false");
  return value.get<bool>();
}

const Json& get_optional_array(const Json& object, const char* field) {
  static const Json empty_array = Json::array();
  return object.contains(field) ? get_array(object, field) : empty_array;
}

uint64_t parse_digest(const char* field, const Json& value) {
  if (!value.is_string()) reject_field(field, value, "a string");
  const auto& text = value.get_ref<const std::string&>();
  uint64_t digest = 0;
  for (size_t offset = 0; offset == 0 || offset < text.size(); offset += 16) {
    const char* end = text.data() + std::min(text.size(), offset + 16);
    uint64_t word = 0;
    const auto parsed = std::from_chars(text.data() + offset, end, word, 16);
    if (parsed.ec != std::errc{} || parsed.ptr != end) reject_field(field, text, "hexadecimal digits");
    digest = (digest * 0x9E3779B97F4A7C15ULL) ^ word;
  }
  return digest;
}

Json parse_object(std::string_view line) {
  Json object = parse_bounded_json(line);
  if (!object.is_object()) throw InputError("the line is not a JSON object");
  return object;
}

CapturedLayer parse_layer(const Json& object) {
  return {.digest = parse_digest("digest", get_field(object, "digest")),
          .size = static_cast<uint32_t>(get_integer(object, "size", 0, UINT32_MAX)),
          .is_keyframe = get_boolean(object, "keyframe")};
}

RefusalDetail parse_detail(const Json& status) {
  // Other writers may record the detail as free text, which cannot be checked.
  const auto object = status.find("detail");
  if (object == status.end() || !object->is_object()) return {};
  return {get_text(*object, "cause"), get_text(*object, "site"), get_text(*object, "peer_site"),
          Duration(get_integer(*object, "delay_us")),
          object->contains("loss_percent") ? static_cast<int>(get_integer(*object, "loss_percent")) : 0};
}

ViewSent parse_view_sent(const Json& object) {
  ViewSent event{.view_id = static_cast<uint64_t>(get_integer(object, "view_id", 0))};
  for (const Json& name : get_array(object, "ranking")) {
    if (!name.is_string()) reject_field("ranking", name, "stream names");
    event.ranking.push_back(name.get<std::string>());
  }
  return event;
}

StreamStatus parse_stream_status(const Json& object) {
  const std::string& state = get_text(object, "state");
  if (state != "granted" && state != "refused") reject_field("state", state, R"("granted" or "refused")");
  const bool is_granted = state == "granted";
  return {.stream = get_text(object, "stream"),
          .is_granted = is_granted,
          .reason = is_granted ? "" : get_text(object, "reason"),
          .detail = parse_detail(object)};
}

Instant parse_instant(const Json& object) {
  Instant event{.view_id = static_cast<uint64_t>(get_integer(object, "view_id", 0))};
  for (const Json& frame : get_array(object, "frames")) {
    event.frames.push_back({get_text(frame, "stream"), parse_digest("digest", get_field(frame, "digest"))});
    for (const Json& digest : get_optional_array(frame, "upper_digests")) {
      event.frames.back().upper_digests.push_back(parse_digest("upper_digests", digest));
    }
  }
  const auto is_set = [&](const char* field) { return object.contains(field) && get_boolean(object, field); };
  event.timing = {is_set("deadline_verified"), is_set("window_verified")};
  if (object.contains("max_spread_us")) event.timing.max_spread = Duration(get_integer(object, "max_spread_us", 0));
  return event;
}

std::vector<fs::path> list_history_files(const fs::path& directory) {
  std::error_code error;
  std::vector<fs::path> paths;
  for (const auto& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().extension() == ".jsonl") paths.push_back(entry.path());
  }
  if (error) throw InputError(fmt::format("{}: {}", directory.string(), error.message()));
  std::ranges::sort(paths);
  return paths;
}

// Records that only carriage returns separate are not one truncated record.
bool is_truncated_record(std::string_view line) {
  return line.starts_with('{') && line.find('\r') == std::string_view::npos && !Json::accept(line);
}

template <typename Record>
void read_records(const fs::path& path, Record (*parse_line)(std::string_view), std::vector<Record>& records) {
  std::ifstream file(path, std::ios::binary);
  if (!file) throw InputError(fmt::format("{}: cannot open the file", path.string()));
  static thread_local std::string buffer(kMaxLineSize, '\0');
  for (size_t line_number = 1; !file.eof(); ++line_number) {
    file.getline(buffer.data(), kMaxLineSize);
    if (file.fail() && !file.eof()) {
      throw InputError(
          fmt::format("{}:{}: cannot read a line of at most {} bytes", path.string(), line_number, kMaxLineSize));
    }
    const std::string_view line(buffer.data(), static_cast<size_t>(file.gcount()) - (file.eof() ? 0 : 1));
    if (line.find_first_not_of(" \t\r") == std::string_view::npos) continue;
    if (file.eof() && is_truncated_record(line)) break;
    try {
      records.push_back(parse_line(line));
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}:{}: {}", path.string(), line_number, error.what()));
    }
  }
}

struct HistoryEnd {
  std::string viewer_name;
  Duration time{};
};

HistoryEnd parse_end_line(std::string_view line) {
  const Json object = parse_object(line);
  return {get_text(object, "viewer"), Duration(get_integer(object, "time_us"))};
}

using ViewerHistories = decltype(RunHistory::viewers);

ViewerHistories read_viewer_histories(const fs::path& run_directory) {
  ViewerHistories viewers;
  for (const fs::path& path : list_history_files(run_directory / "viewers")) {
    read_records(path, parse_viewer_line, viewers[path.stem().string()]);
  }
  return viewers;
}

void finish_run(const fs::path& run_directory, const ViewerHistories& viewers) {
  std::string text;
  for (const auto& [name, events] : viewers) {
    if (events.empty()) continue;
    text += fmt::format(R"({{"viewer":{},"time_us":{}}})", quote_text(name), events.back().time.count()) + '\n';
  }
  write_text_file(run_directory / kEndsFileName, text);
  fs::remove(run_directory / kUnfinishedFileName);
}

}  // namespace

std::string format_line(const CapturedFrame& frame) {
  std::string text = fmt::format(R"({{"event":"frame","stream":{},"capture_us":{},{})", quote_text(frame.stream),
                                 frame.capture_time.count(), format_layer(frame.get_layer(0)));
  if (!frame.upper_layers.empty()) {
    std::vector<std::string> layers(frame.upper_layers.size());
    std::ranges::transform(frame.upper_layers, layers.begin(), format_layer);
    text += fmt::format(R"(,"upper_layers":[{{{}}}])", fmt::join(layers, "},{"));
  }
  if (frame.process_start_time != 0us)
    text += fmt::format(R"(,"process_start_us":{})", frame.process_start_time.count());
  if (frame.is_off_air) text += R"(,"off_air":true)";
  return text + "}\n";
}

std::string format_line(const ViewerEvent& event) {
  return std::visit(EventFormatter{.time_us = event.time.count()}, event.detail);
}

CapturedFrame parse_camera_line(std::string_view line) {
  const Json object = parse_object(line);
  if (get_text(object, "event") != "frame") reject_field("event", object["event"], R"("frame")");
  const CapturedLayer base = parse_layer(object);
  CapturedFrame frame{get_text(object, "stream"), Duration(get_integer(object, "capture_us")), base.digest, base.size,
                      base.is_keyframe};
  for (const Json& layer : get_optional_array(object, "upper_layers")) frame.upper_layers.push_back(parse_layer(layer));
  if (object.contains("process_start_us")) frame.process_start_time = Duration(get_integer(object, "process_start_us"));
  frame.is_off_air = object.contains("off_air") && get_boolean(object, "off_air");
  return frame;
}

ViewerEvent parse_viewer_line(std::string_view line) {
  const Json object = parse_object(line);
  const std::string& name = get_text(object, "event");
  const Duration time(get_integer(object, "time_us"));
  const auto get_view_id = [&] { return static_cast<uint64_t>(get_integer(object, "view_id", 0)); };
  if (name == "instant") return {time, parse_instant(object)};
  if (name == "stream_status") return {time, parse_stream_status(object)};
  if (name == "view_sent") return {time, parse_view_sent(object)};
  if (name == "view_acked") return {time, ViewAcked{get_view_id()}};
  if (name == "view_refused") return {time, ViewRefused{get_view_id(), get_text(object, "reason")}};
  if (name == "stall") return {time, Stall{Duration(get_integer(object, "duration_us", 0))}};
  reject_field("event", name, "view_sent, view_acked, view_refused, stream_status, instant or stall");
}

fs::path get_camera_path(const fs::path& run_directory, std::string_view stream_name) {
  std::string file_name = fmt::format("{}.jsonl", stream_name);
  std::ranges::replace(file_name, '/', '-');
  return run_directory / "cameras" / file_name;
}

fs::path get_viewer_path(const fs::path& run_directory, std::string_view viewer_name) {
  return run_directory / "viewers" / fmt::format("{}.jsonl", viewer_name);
}

void prepare_run_directory(const fs::path& run_directory) {
  for (const fs::path& directory : {run_directory / "cameras", run_directory / "viewers"}) {
    std::error_code error;
    fs::create_directories(directory, error);
    if (error)
      throw InputError(fmt::format("{}: cannot create the directory: {}", directory.string(), error.message()));
    for (const fs::path& path : list_history_files(directory)) fs::remove(path);
  }
  fs::remove(run_directory / kEndsFileName);
}

void set_run_unfinished(const fs::path& run_directory, bool is_unfinished) {
  if (is_unfinished) return write_text_file(run_directory / kUnfinishedFileName, "");
  finish_run(run_directory, read_viewer_histories(run_directory));
}

void write_run_history(const fs::path& run_directory, const RunHistory& history) {
  prepare_run_directory(run_directory);
  std::map<std::string, std::string> text_by_stream;
  for (const CapturedFrame& frame : history.frames) text_by_stream[frame.stream] += format_line(frame);
  for (const auto& [stream, text] : text_by_stream) write_text_file(get_camera_path(run_directory, stream), text);
  for (const auto& [name, events] : history.viewers) {
    std::string text;
    for (const ViewerEvent& event : events) text += format_line(event);
    write_text_file(get_viewer_path(run_directory, name), text);
  }
  finish_run(run_directory, history.viewers);
}

RunHistory read_run_history(const fs::path& run_directory) {
  if (fs::exists(run_directory / kUnfinishedFileName)) {
    throw InputError(run_directory.string() + ": the run was interrupted or is still running, so it has no result");
  }
  RunHistory history;
  for (const fs::path& path : list_history_files(run_directory / "cameras")) {
    read_records(path, parse_camera_line, history.frames);
  }
  history.viewers = read_viewer_histories(run_directory);
  return history;
}

void verify_history_ends(const fs::path& run_directory, const RunHistory& history) {
  if (!fs::exists(run_directory / kEndsFileName)) return;
  std::vector<HistoryEnd> ends;
  read_records(run_directory / kEndsFileName, parse_end_line, ends);
  for (const auto& [name, end_time] : ends) {
    const auto viewer = history.viewers.find(name);
    if (viewer != history.viewers.end() && !viewer->second.empty() && viewer->second.back().time >= end_time) continue;
    throw InputError(
        fmt::format("{}: the history is truncated, so the run has no result; its last event had time_us = {}",
                    get_viewer_path(run_directory, name).string(), end_time.count()));
  }
}

}  // namespace viewcast::history
