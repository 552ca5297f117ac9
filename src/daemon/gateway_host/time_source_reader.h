// Gives a gateway the readings of the machine's time source. A thread takes them, so a stalled chronyd delays no frame.
//
// A marker file records that chronyd has answered, so that a gateway that starts while chronyd is down knows that its
// site has a time source. Turning the source off removes the file.
#pragma once

#include <filesystem>
#include <string>
#include <thread>

#include "core/gateway/gateway.h"
#include "platform/runtime/udp_host.h"
#include "platform/time_source/time_source.h"

namespace viewcast {

class TimeSourceReader {
 public:
  // Takes the first reading itself. Create it after the host's signal handlers are set, and before its loop runs.
  TimeSourceReader(const TimeSourceConfig& config, std::filesystem::path marker_path, Gateway& gateway, UdpHost& host);

 private:
  // Logs a problem when it begins.
  TimeSourceResult take_reading();
  void write_marker() const;

  TimeSourceConfig config_;
  std::filesystem::path marker_path_;
  bool has_chronyd_answered_ = false;
  std::string problem_;
  std::jthread thread_;
};

}  // namespace viewcast
