#include "tools/stream_io/input_file.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/stat.h>

#include "platform/runtime/process_clock.h"

namespace viewcast {
namespace {

// Also bounds the frames that wait for publication: one frame, and those that end in the same chunk.
constexpr size_t kChunkSize = 65'536;
// Covers the rounding of the clock readings.
constexpr Duration kClockReadError = 100us;

TimeInterval measure_realtime_offset() {
  const Duration start_time = read_api_clock();
  const auto realtime = std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
  return TimeInterval::from_middle(realtime, kClockReadError) - TimeInterval{start_time, read_api_clock()};
}

}  // namespace

// O_NONBLOCK lets a FIFO open before its writer does.
InputFile::InputFile(const std::string& path, const InputTiming& timing)
    : timestamp_clock_(timing.timestamp_clock),
      clock_(timing, TimePoint(read_api_clock())),
      file_(path == "-" ? dup(STDIN_FILENO) : open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)) {
  struct stat status{};
  if (file_.get() < 0 || fstat(file_.get(), &status) != 0)
    throw InputError("cannot open: " + std::generic_category().message(errno));
  if (isatty(file_.get()) != 0) throw InputError("the input is a terminal; use a pipe or a file");
  if (timing.is_live && S_ISREG(status.st_mode)) throw InputError("--live needs a pipe, not a regular file");
  // The data of a pipe, socket or capture device does not tell whether it comes from a sensor or from a file.
  if (!timing.is_live && !timing.allows_piped_file && lseek(file_.get(), 0, SEEK_CUR) < 0) {
    throw InputError(
        "a pipe needs --playback if it carries a file, or --live with capture times or "
        "--max-capture-delay-ms if it carries a camera or microphone");
  }
  chunk_.resize(kChunkSize);
  poll_readable();
}

bool InputFile::poll_readable() {
  const TimePoint now(read_api_clock());
  pollfd request{.fd = file_.get(), .events = POLLIN};
  const int ready_count = poll(&request, 1, 0);
  if (ready_count == 0) clock_.record_empty_pipe(now);
  return ready_count > 0;
}

ByteSpan InputFile::read_chunk() {
  const ssize_t size = TEMP_FAILURE_RETRY(read(file_.get(), chunk_.data(), chunk_.size()));
  if (size < 0) throw InputError("cannot read: " + std::generic_category().message(errno));
  clock_.record_read(TimePoint(read_api_clock()));
  if (timestamp_clock_ == TimestampClock::kRealtime) clock_.record_realtime_offset(measure_realtime_offset());
  return ByteSpan(chunk_).first(size);
}

void wait_for_input(std::span<const int> file_descriptors, Duration timeout, const InputTiming& timing) {
  if (timing.has_write_bound()) timeout = std::min(timeout, CaptureClock::kPollInterval);
  std::vector<pollfd> requests;
  for (const int descriptor : file_descriptors) requests.push_back({.fd = descriptor, .events = POLLIN});
  const timespec limit{.tv_sec = timeout / 1s, .tv_nsec = std::chrono::nanoseconds(timeout % 1s).count()};
  ppoll(requests.data(), requests.size(), &limit, nullptr);
}

}  // namespace viewcast
