// An edge's file with the content of the files that it names. The start, a reload and `edge --check` all load it.
#pragma once

#include <future>

#include "daemon/config/edge_file.h"
#include "daemon/gateway_web/web_settings.h"
#include "platform/runtime/reload_request.h"
#include "platform/tickets/ticket_gate.h"

namespace viewcast {

struct EdgeSettings {
  EdgeFile file;
  Credential credential;
  ByteVector revocation_list;  // Empty without edge.revocations.
  TicketRules ticket_rules;
  std::optional<WebSettings> web;
};

// Throws InputError.
EdgeSettings load_edge_settings(const std::filesystem::path& file_path);

// Loads an edge's settings again on another thread, because that may wait for the disk and for DNS.
class EdgeReloader {
 public:
  EdgeReloader(std::filesystem::path file_path, const EdgeSettings& settings);

  void request_reload() { is_reload_requested_ = true; }
  // Never blocks. Starts a requested reload, and passes the settings of one that has succeeded to apply_settings. It
  // logs a failure, and replies to the reload's requester.
  void poll_reload(const std::function<void(const EdgeSettings&)>& apply_settings);

 private:
  std::filesystem::path file_path_;
  EdgeFile running_file_;
  CredentialSerial running_serial_;
  bool is_reload_requested_ = false;
  std::future<EdgeSettings> reload_;
  ReloadReply reply_;  // For reload_.
};

}  // namespace viewcast
