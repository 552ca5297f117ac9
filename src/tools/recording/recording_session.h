// One viewer session of a recorder: a FrameSubscription on its own socket and thread. A session carries at most
// kMaxRankingLength streams, so a recorder may run several, which add their frames to one queue.
#pragma once

#include <memory>
#include <mutex>

#include "tools/recording/capture_queue.h"
#include "tools/recording/recording_commands.h"

namespace viewcast::recording {

struct SharedCaptureQueue {
  std::mutex mutex;
  CaptureQueue queue;
};

struct SessionState {
  bool is_connected = false;  // To an active gateway, which has sent the following three fields.
  ViewStatus status;
  ByteVector layout_message;
  ByteVector dancers_message;
  const char* connection_error = nullptr;
  Duration deadline{};  // These two are as in FrameSubscription.
  Duration tick_period{};
};

class RecordingSession {
 public:
  // Throws InputError for an invalid address or credential.
  RecordingSession(const RecordOptions& options, SharedCaptureQueue& captures);
  ~RecordingSession();

  // Throws std::runtime_error if the thread has failed.
  SessionState read_state();
  // As in FrameSubscription.
  void set_streams(std::vector<StreamId> ranking, std::vector<StreamId> retained);

 private:
  class Client;
  std::unique_ptr<Client> client_;
};

}  // namespace viewcast::recording
