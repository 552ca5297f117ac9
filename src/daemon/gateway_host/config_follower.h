// Keeps a gateway's configuration in step with its file, on request, and with the DNS records of its host names.
// Files are read and names resolved on other threads.
#pragma once

#include <future>
#include <utility>

#include "daemon/config/gateway_file.h"
#include "platform/runtime/reload_request.h"

namespace viewcast {

class ConfigFollower {
 public:
  // Reads the files that a reloaded file names, on another thread, and returns the function that applies them. An
  // InputError refuses the whole reload.
  using FileLoader = std::function<std::function<void()>(const GatewayFile& file)>;

  // `file` was loaded from `path`, and the gateway's socket is bound to `local_address`.
  ConfigFollower(std::filesystem::path path, GatewayFile file, const SocketAddress& local_address,
                 NameResolver resolver = resolve_socket_addresses);

  void set_file_loader(FileLoader loader) { load_files_ = std::move(loader); }
  void request_reload() { is_reload_requested_ = true; }
  // Never blocks. Returns whether get_config has changed.
  bool poll_changes(TimePoint now);
  // Starts what is due and collects its results, for which it waits up to `timeout`.
  bool wait_for_changes(TimePoint now, Duration timeout);

  [[nodiscard]] const GatewayConfig& get_config() const { return config_; }
  [[nodiscard]] const GatewayFile& get_file() const { return file_; }
  // The result of each reload, and each address problem when it begins.
  std::vector<std::string> take_log_lines() { return std::exchange(log_lines_, {}); }

 private:
  bool poll_reload();
  void update_config();

  std::filesystem::path path_;
  GatewayFile file_;
  SocketAddress local_address_;
  AddressTracker tracker_;
  GatewayConfig config_;
  bool is_reload_requested_ = false;
  FileLoader load_files_ = [](const GatewayFile& /*file*/) { return [] {}; };
  std::future<std::pair<GatewayFile, std::function<void()>>> loading_file_;
  ReloadReply reply_;  // For loading_file_.
  std::vector<std::string> log_lines_;
};

}  // namespace viewcast
