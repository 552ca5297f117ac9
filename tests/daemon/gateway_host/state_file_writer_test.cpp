#include "daemon/gateway_host/state_file_writer.h"

#include <gmock/gmock.h>

#include "core/base/units.h"
#include "platform/files/read_file.h"
#include "platform/files/write_file.h"
#include "support/temporary_directory.h"

namespace viewcast {
namespace {

StateFileWriter::Progress wait_for_progress(StateFileWriter& writer, const auto& is_expected) {
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (true) {
    StateFileWriter::Progress progress = writer.take_progress();
    if (is_expected(progress) || std::chrono::steady_clock::now() > deadline) return progress;
    std::this_thread::sleep_for(1ms);
  }
}

TEST(StateFileWriter, StoresTheNewestContentBeforeItIsDestroyed) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "new/state";
  {
    StateFileWriter writer(path);
    for (int index = 0; index <= 100; ++index) writer.request_write(std::to_string(index));
  }
  EXPECT_EQ(read_file(path, 100), "100");
}

TEST(StateFileWriter, RetriesAFailedWrite) {
  const TemporaryDirectory directory;
  const auto state_directory = directory.get_path() / "state";
  write_text_file(state_directory, "not a directory");
  StateFileWriter writer(state_directory / "file");
  writer.request_write("content");
  auto progress = wait_for_progress(writer, [](const auto& value) { return !value.error.empty(); });
  EXPECT_TRUE(progress.is_pending);
  EXPECT_EQ(progress.stored_content, std::nullopt);

  std::filesystem::remove(state_directory);
  progress = wait_for_progress(writer, [](const auto& value) { return !value.is_pending; });
  EXPECT_EQ(progress.stored_content, "content");
  EXPECT_EQ(progress.error, "");
  EXPECT_EQ(read_file(state_directory / "file", 100), "content");
}

}  // namespace
}  // namespace viewcast
