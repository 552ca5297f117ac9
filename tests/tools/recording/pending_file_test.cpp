#include "tools/recording/pending_file.h"

#include <gmock/gmock.h>

#include "core/base/error.h"
#include "platform/files/read_file.h"
#include "platform/files/write_file.h"
#include "support/temporary_directory.h"

namespace viewcast::recording {
namespace {

namespace fs = std::filesystem;

TEST(PendingFileTest, OfTwoWritersOfOneNameTheFirstToCommitKeepsItsFile) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "video.mp4";
  {
    PendingFile first(path);
    PendingFile second(path);
    write_text_file(first.get_temporary_path(), "first");
    write_text_file(second.get_temporary_path(), "second");
    EXPECT_FALSE(exists(path));
    first.commit_file();
    EXPECT_THAT([&] { second.commit_file(); }, testing::ThrowsMessage<InputError>(testing::HasSubstr("exists")));
  }
  EXPECT_EQ(read_file(path, 100), "first");
  EXPECT_EQ(std::ranges::distance(fs::directory_iterator(directory.get_path())), 1);
}

TEST(PendingFileTest, ADirectoryHasOneWriterAndGetsAllOfItsFilesOrNone) {
  const TemporaryDirectory directory;
  const fs::path path = directory.get_path() / "clouds";
  for (const bool is_committed : {false, true}) {
    {
      PendingDirectory output(path);
      write_text_file(output.get_temporary_path() / "0.ply", "points");
      EXPECT_THROW(PendingDirectory{path}, InputError);
      if (is_committed) output.commit_files();
    }
    EXPECT_EQ(fs::is_empty(path), !is_committed);
  }
  EXPECT_THROW(PendingDirectory{path}, InputError);
  EXPECT_EQ(read_file(path / "0.ply", 100), "points");
  EXPECT_EQ(std::ranges::distance(fs::directory_iterator(path)), 1);
}

// The order of the renames is unspecified, so each file fails in turn.
TEST(PendingFileTest, AFailedRenameLeavesNoFileInTheDirectory) {
  const std::array names{"0.ply", "instants.csv"};
  for (const char* failing_name : names) {
    const TemporaryDirectory directory;
    const fs::path& path = directory.get_path();
    {
      PendingDirectory output(path);
      for (const char* name : names) write_text_file(output.get_temporary_path() / name, "text");
      create_directory(path / failing_name);  // rename() fails with EISDIR.
      EXPECT_THROW(output.commit_files(), std::system_error);
    }
    EXPECT_THAT(std::vector<fs::path>(fs::directory_iterator(path), {}), testing::ElementsAre(path / failing_name));
  }
}

}  // namespace
}  // namespace viewcast::recording
