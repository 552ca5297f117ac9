#include "tools/recording/output_file.h"

#include <gtest/gtest.h>

#include <thread>

#include "core/base/units.h"
#include "platform/files/read_file.h"
#include "platform/files/write_file.h"
#include "support/temporary_directory.h"

namespace viewcast::recording {
namespace {

namespace fs = std::filesystem;

class OutputFileTest : public testing::Test {
 protected:
  void SetUp() override {
    file.emplace(path);
    append_and_wait({'a', 'b'}, 2);
  }

  void append_and_wait(const ByteVector& bytes, size_t expected_size) {
    file.value().append_bytes(bytes);
    std::error_code error;
    for (int count = 0; count < 10'000 && file_size(path, error) != expected_size; ++count) {
      std::this_thread::sleep_for(1ms);
      file.value().poll_tasks();
    }
  }

  TemporaryDirectory directory;
  fs::path path = directory.get_path() / "part.mcap";
  std::optional<OutputFile> file;
};

TEST_F(OutputFileTest, ADeletedFileIsRestoredAtTheNextWrite) {
  remove(path);
  append_and_wait({'c'}, 3);
  EXPECT_EQ(read_file(path, 100), "abc");
  file.value().append_bytes(ByteVector{'d'});
  file.value().finish_file();
  EXPECT_EQ(read_file(path, 100), "abcd");
}

TEST_F(OutputFileTest, AFileThatIsDeletedAfterItsLastWriteIsRestored) {
  remove(path);
  file.value().finish_file();
  EXPECT_EQ(read_file(path, 100), "ab");
}

TEST_F(OutputFileTest, ARenamedFileIsContinued) {
  const fs::path new_path = path.parent_path() / "renamed.mcap";
  rename(path, new_path);
  file.value().append_bytes(ByteVector{'c'});
  file.value().finish_file();
  EXPECT_EQ(read_file(new_path, 100), "abc");
  EXPECT_FALSE(exists(path));
}

TEST_F(OutputFileTest, AReplacedFileIsAnError) {
  write_text_file(path.parent_path() / "other", "other");
  rename(path.parent_path() / "other", path);
  EXPECT_THROW(file.value().finish_file(), std::system_error);
  EXPECT_EQ(read_file(path, 100), "other");
}

}  // namespace
}  // namespace viewcast::recording
