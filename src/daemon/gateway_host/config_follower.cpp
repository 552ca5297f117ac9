#include "daemon/gateway_host/config_follower.h"

#include <fmt/core.h>

#include <set>

namespace viewcast {

ConfigFollower::ConfigFollower(std::filesystem::path path, GatewayFile file, const SocketAddress& local_address,
                               NameResolver resolver)
    : path_(std::move(path)), file_(std::move(file)), local_address_(local_address), tracker_(std::move(resolver)) {
  tracker_.set_texts(list_address_texts(file_.addresses));
  update_config();
}

bool ConfigFollower::poll_changes(TimePoint now) {
  const bool is_reloaded = poll_reload();
  if (!tracker_.poll_changes(now) && !is_reloaded) return false;
  update_config();
  return true;
}

bool ConfigFollower::wait_for_changes(TimePoint now, Duration timeout) {
  const bool has_changed = poll_changes(now);
  if (loading_file_.valid()) loading_file_.wait_for(timeout);
  tracker_.wait_for_lookups(timeout);
  return poll_changes(now) || has_changed;
}

bool ConfigFollower::poll_reload() {
  try {
    if (!loading_file_.valid() && std::exchange(is_reload_requested_, false)) {
      reply_.connect_to_requester();
      loading_file_ = std::async(std::launch::async, [path = path_, running_file = file_, load_files = load_files_] {
        const GatewayFile file = load_gateway_file(path);
        // A restart is requested only after this process has read every file, because the next one must read them too.
        std::function<void()> apply_files = load_files(file);
        check_reload(running_file, file);
        return std::pair(file, std::move(apply_files));
      });
    }
    if (!loading_file_.valid() || loading_file_.wait_for(0s) != std::future_status::ready) return false;
    auto [file, apply_files] = loading_file_.get();
    apply_files();
    file.gateway.receive_buffer_size = file_.gateway.receive_buffer_size;
    file.gateway.baseline_factory = file_.gateway.baseline_factory;
    file_ = std::move(file);
  } catch (const std::runtime_error& error) {
    log_lines_.push_back(fmt::format("reload refused, and the previous settings stay in force: {}", error.what()));
    reply_.send_refusal(error);
    return false;
  }
  tracker_.set_texts(list_address_texts(file_.addresses));
  log_lines_.push_back("reloaded " + path_.string());
  reply_.send_confirmation();
  return true;
}

void ConfigFollower::update_config() {
  const std::set<std::string> previous_problems(config_.address_problems.begin(), config_.address_problems.end());
  config_ = apply_addresses(file_.gateway, file_.addresses, tracker_, local_address_);
  for (const std::string& problem : config_.address_problems) {
    if (!previous_problems.contains(problem)) log_lines_.push_back(problem);
  }
  if (!previous_problems.empty() && config_.address_problems.empty())
    log_lines_.emplace_back("no address problem remains");
}

}  // namespace viewcast
