#include "platform/files/sync_file.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>

#include "core/base/error.h"
#include "platform/files/replace_file.h"
#include "platform/files/write_file.h"
#include "support/temporary_directory.h"

namespace {

std::vector<std::string> synced_paths;
int injected_error = 0;

}  // namespace

// Replaces the C library's function in this test program.
extern "C" int fsync(int fd) {
  synced_paths.push_back(std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd)));
  if (injected_error == 0) return static_cast<int>(syscall(SYS_fsync, fd));
  errno = injected_error;
  return -1;
}

namespace viewcast {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class SyncFileTest : public testing::Test {
 protected:
  SyncFileTest() { synced_paths.clear(); }
  ~SyncFileTest() override { injected_error = 0; }

  TemporaryDirectory directory_;
  std::filesystem::path root_ = std::filesystem::canonical(directory_.get_path());
};

TEST_F(SyncFileTest, EachNewDirectoryIsSynchronizedInItsParent) {
  EXPECT_TRUE(create_synced_directories(root_ / "a/b/"));
  EXPECT_FALSE(create_synced_directories(root_ / "a/b"));
  EXPECT_THAT(synced_paths, ElementsAre(root_, root_ / "a"));
}

TEST_F(SyncFileTest, ARetryRepeatsTheFailedSynchronizationOfADirectory) {
  injected_error = EIO;
  EXPECT_THROW(create_synced_directories(root_ / "a"), std::system_error);
  injected_error = 0;
  create_synced_directories(root_ / "a");
  EXPECT_THAT(synced_paths, ElementsAre(root_, root_));
}

TEST_F(SyncFileTest, WrittenAndReplacedFilesAreSynchronizedWithTheirDirectory) {
  write_text_file(root_ / "a", "old");
  replace_text_file(root_ / "a", "new");
  EXPECT_THAT(synced_paths, ElementsAre(root_ / "a", root_, HasSubstr("/a."), root_));
}

TEST_F(SyncFileTest, ADeferredWriteErrorIsReported) {
  injected_error = ENOSPC;
  EXPECT_THAT([&] { write_text_file(root_ / "a", "text"); },
              testing::ThrowsMessage<InputError>(HasSubstr("a: cannot synchronize: No space left")));
}

TEST_F(SyncFileTest, ADeviceWithoutSynchronizationIsWritable) {
  EXPECT_NO_THROW(write_text_file("/dev/null", "text"));
}

}  // namespace
}  // namespace viewcast
