#include <sys/ioctl.h>
#include <sys/stat.h>

#include "platform/files/sync_file.h"
#include "tools/audio/pipe_regulator.h"
#include "tools/audio/sample_file.h"
#include "tools/audio/sample_output.h"

namespace viewcast::audio {
namespace {

class FileOutput : public SampleOutput {
 public:
  FileOutput(const std::string& path, int channel_count)
      : path_(path),
        file_(open_sample_file(path_, O_WRONLY | O_CREAT | O_TRUNC, STDOUT_FILENO)),
        sample_size_(channel_count * static_cast<int>(sizeof(int16_t))) {
    struct stat status{};
    check_system_call(fstat(file_.get(), &status), path_.c_str());
    if (S_ISFIFO(status.st_mode)) regulator_.emplace(channel_count);
  }

  [[nodiscard]] Duration get_lead() const override { return 0s; }

  void write_samples(std::vector<int16_t> samples, Duration /*end_time*/) override {
    if (regulator_) {
      int queued_size = 0;
      check_system_call(ioctl(file_.get(), FIONREAD, &queued_size), path_.c_str());
      samples = regulator_->regulate_samples(samples, queued_size / sample_size_);
    }
    for (auto bytes = std::as_bytes(std::span(samples)); !bytes.empty();) {
      bytes = bytes.subspan(
          check_system_call(TEMP_FAILURE_RETRY(write(file_.get(), bytes.data(), bytes.size())), path_.c_str()));
    }
  }

  void finish_output() override {
    sync_file(file_.get());
    close_file(std::move(file_));
  }

 private:
  std::string path_;
  FileDescriptor file_;
  int sample_size_;
  std::optional<PipeRegulator> regulator_;
};

}  // namespace

std::unique_ptr<SampleOutput> open_file_output(const std::string& path, int channel_count) {
  return std::make_unique<FileOutput>(path, channel_count);
}

}  // namespace viewcast::audio
