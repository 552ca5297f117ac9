#include "tools/takes/take_state_file.h"

#include <algorithm>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/files/sync_file.h"
#include "platform/files/write_file.h"
#include "platform/log/log.h"

namespace viewcast::takes {
namespace {

constexpr size_t kMaxFileSize = 1 << 16;
// During a take, the file's time tells how long the recorder was down.
constexpr Duration kRefreshInterval = 10s;

nlohmann::json format_snapshot(const TakeSnapshot& snapshot) {
  nlohmann::json root = nlohmann::json::object();
  if (snapshot.shared_cue) root["shared"] = format_cue_fields(*snapshot.shared_cue);
  if (snapshot.private_cue) root["private"] = format_cue_fields(*snapshot.private_cue);
  return root;
}

}  // namespace

TakeState TakeStateFile::load_state(TimePoint now, Duration unix_time) const try {
  TakeState state;
  if (!exists(path_)) return state;
  const nlohmann::json value = parse_json(read_file(path_, kMaxFileSize), path_);
  JsonField::Document document{.file_name = path_};
  const JsonField root(value, "", document);
  const Duration store_time(static_cast<int64_t>(root.get_member("unix_time_us").get_number({.maximum = 9e15})));
  const Duration downtime = std::max(unix_time - store_time, Duration());
  const auto read_cue = [&](std::string_view key) -> std::optional<TakeCue> {
    const std::optional<JsonField> field = root.find_member(key);
    if (!field) return std::nullopt;
    TakeCue cue = read_cue_fields(*field);
    if (!cue.take_name || downtime <= kMaxDowntime) return cue;
    write_log_line(
        "warning: the take {} is not resumed, because the recorder was down for {:.0f} s; the limit is {:.0f} s",
        *cue.take_name, to_seconds(downtime), to_seconds(kMaxDowntime));
    return std::nullopt;
  };
  state.restore_snapshot({read_cue("shared"), read_cue("private")}, now - downtime);
  return state;
} catch (const InputError& error) {
  write_log_line("warning: no take is resumed: {}", error.what());
  return {};
}

void TakeStateFile::store_state(const TakeState& state, TimePoint now, Duration unix_time) {
  if (write_task_.valid() && write_task_.wait_for(0s) != std::future_status::ready) return;
  // At kDistantPast every age is 0, so this text changes only with the state.
  std::string version = format_snapshot(state.make_snapshot(kDistantPast)).dump();
  const bool has_take = state.get_shared_take().take_name || state.get_private_take().take_name;
  if (version == stored_version_ && (!has_take || now < store_time_ + kRefreshInterval)) return;
  stored_version_ = std::move(version);
  store_time_ = now;
  nlohmann::json root = format_snapshot(state.make_snapshot(now));
  root["unix_time_us"] = unix_time.count();
  write_task_ = std::async(std::launch::async, [this, text = root.dump()] {
    try {
      const std::filesystem::path temporary_path = path_.string() + ".new";
      write_text_file(temporary_path, text);
      std::filesystem::rename(temporary_path, path_);
      sync_parent_directory(path_);
    } catch (const std::exception& error) {
      // The outdated file could resume a take that has ended. A full disk still permits its removal.
      std::error_code ignored_error;
      remove(path_, ignored_error);
      if (std::exchange(logged_error_, error.what()) != error.what())
        write_log_line("warning: the take's state was not stored: {}", error.what());
    }
  });
}

}  // namespace viewcast::takes
