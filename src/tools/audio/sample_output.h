// Where `audio receive` writes: a file, a pipe or a sound card.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "core/base/units.h"

namespace viewcast::audio {

// Times are on the client library's clock. The samples of successive calls are contiguous on it.
class SampleOutput {
 public:
  virtual ~SampleOutput() = default;

  // How long before its time a sample must be written.
  [[nodiscard]] virtual Duration get_lead() const = 0;
  // The samples are due until end_time.
  virtual void write_samples(std::vector<int16_t> samples, Duration end_time) = 0;
  // Throws the write errors that the kernel deferred.
  virtual void finish_output() = 0;
};

// The path "-" is standard output. Both throw InputError.
std::unique_ptr<SampleOutput> open_file_output(const std::string& path, int channel_count);
// An ALSA device. It plays each sample at its time, by the delay that the driver reports.
std::unique_ptr<SampleOutput> open_device_output(const std::string& name, int channel_count);

}  // namespace viewcast::audio
