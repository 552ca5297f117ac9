#include <alsa/asoundlib.h>
#include <fmt/core.h>

#include "core/base/error.h"
#include "platform/log/log.h"
#include "platform/runtime/process_clock.h"
#include "tools/audio/device_aligner.h"
#include "tools/audio/sample_output.h"

namespace viewcast::audio {
namespace {

// The card's buffer holds the lead, which starts at kInitialLead. Each underrun adds kLeadStep, for a busy machine or a
// wireless loudspeaker that needs more.
constexpr Duration kInitialLead = 50ms;
constexpr Duration kLeadStep = 25ms;
constexpr Duration kMaxLead = 350ms;
constexpr Duration kPeriod = 10ms;
constexpr Duration kBufferDuration = 400ms;

class DeviceOutput : public SampleOutput {
 public:
  DeviceOutput(std::string name, int channel_count)
      : name_(std::move(name)), channel_count_(channel_count), aligner_(channel_count) {
    snd_pcm_t* device = nullptr;
    check_setup(snd_pcm_open(&device, name_.c_str(), SND_PCM_STREAM_PLAYBACK, SND_PCM_NONBLOCK));
    device_.reset(device);
    snd_pcm_hw_params_t* parameters = nullptr;
    snd_pcm_hw_params_alloca(&parameters);
    snd_pcm_uframes_t period_size = to_sample_count(kPeriod);
    snd_pcm_uframes_t buffer_size = to_sample_count(kBufferDuration);
    check_setup(snd_pcm_hw_params_any(device, parameters));
    check_setup(snd_pcm_hw_params_set_access(device, parameters, SND_PCM_ACCESS_RW_INTERLEAVED));
    check_setup(snd_pcm_hw_params_set_format(device, parameters, SND_PCM_FORMAT_S16));
    check_setup(snd_pcm_hw_params_set_channels(device, parameters, channel_count));
    check_setup(snd_pcm_hw_params_set_rate(device, parameters, kSamplesPerSecond, 0));
    check_setup(snd_pcm_hw_params_set_period_size_near(device, parameters, &period_size, nullptr));
    check_setup(snd_pcm_hw_params_set_buffer_size_near(device, parameters, &buffer_size));
    check_setup(snd_pcm_hw_params(device, parameters));
  }

  [[nodiscard]] Duration get_lead() const override { return lead_; }

  void write_samples(std::vector<int16_t> samples, Duration end_time) override {
    if (samples.empty()) return;
    snd_pcm_sframes_t delay_count = 0;
    if (const int result = snd_pcm_delay(device_.get(), &delay_count); result < 0) return recover_device(result);
    const int64_t error_count =
        delay_count + (std::ssize(samples) / channel_count_) - to_sample_count(end_time - read_api_clock());
    samples = aligner_.align_samples(std::move(samples), error_count);
    const snd_pcm_sframes_t result = snd_pcm_writei(device_.get(), samples.data(), samples.size() / channel_count_);
    // What a full buffer refuses shows as an error of the next writes.
    if (result < 0 && result != -EAGAIN) recover_device(static_cast<int>(result));
  }

  void finish_output() override {}

 private:
  void check_setup(int result) const {
    if (result >= 0) return;
    throw InputError(fmt::format("--device {}: {}; `aplay -L` lists the devices, and plughw:CARD converts for any card",
                                 name_, snd_strerror(result)));
  }

  void recover_device(int error) {
    if (snd_pcm_recover(device_.get(), error, /*silent=*/1) < 0)
      throw std::runtime_error(fmt::format("--device {}: {}", name_, snd_strerror(error)));
    aligner_.reset_state();
    lead_ = std::min(lead_ + kLeadStep, kMaxLead);
    write_log_line("warning: --device {} ran out of samples, and now gets them {} ms ahead", name_, lead_ / 1ms);
  }

  std::string name_;
  int channel_count_;
  DeviceAligner aligner_;
  std::unique_ptr<snd_pcm_t, decltype(&snd_pcm_close)> device_{nullptr, snd_pcm_close};
  Duration lead_ = kInitialLead;
};

}  // namespace

std::unique_ptr<SampleOutput> open_device_output(const std::string& name, int channel_count) {
  return std::make_unique<DeviceOutput>(name, channel_count);
}

}  // namespace viewcast::audio
