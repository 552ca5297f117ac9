// Gives a gateway the readings of the machine's time source. A thread takes them, so a stalled chronyd delays no frame.
//
// A marker file records that chronyd has answered, so that a gateway that starts while chronyd is down knows that its
// site has a time source. Beside it is the gateway's ReferenceSnapshot, which holds until the machine reboots or the
// source's configuration changes. Turning the source off removes both files.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <thread>

#include "core/gateway/gateway.h"
#include "daemon/gateway_host/state_file_writer.h"
#include "platform/runtime/udp_host.h"
#include "platform/time_source/time_source.h"

namespace viewcast {

class TimeSourceReader {
 public:
  // Takes the first reading itself. Create it after the host's signal handlers are set, and before its loop runs.
  TimeSourceReader(const TimeSourceConfig& config, const std::filesystem::path& marker_path, Gateway& gateway,
                   UdpHost& host);

 private:
  // Logs a problem when it begins.
  TimeSourceResult take_reading();
  void connect_snapshot_file(const std::filesystem::path& path, Gateway& gateway);
  void log_write_errors();

  TimeSourceConfig config_;
  TimeSource source_;
  std::optional<StateFileWriter> marker_writer_;
  std::optional<StateFileWriter> snapshot_writer_;
  bool has_chronyd_answered_ = false;
  std::string problem_;
  bool has_write_error_ = false;
  std::jthread thread_;
};

}  // namespace viewcast
