#include "tools/calibration/camera_tables.h"

#include <gmock/gmock.h>

#include "core/base/error.h"
#include "daemon/config/gateway_file.h"
#include "platform/files/read_file.h"
#include "platform/files/write_file.h"
#include "support/temporary_directory.h"

namespace viewcast::calibration {
namespace {

const std::string kSettings = R"([gateway]
listen = "127.0.0.1:7400"  # A comment.
credential = "gateway.pem"
[site]
name = "nyc"
uplink_mbps = 100
downlink_mbps = 100
stage = [6, 0, 0]
)";

std::string make_tables(uint16_t camera_count) {
  ImportedRig rig{.format_name = "cwipc", .camera_names = std::vector<std::string>(camera_count, "7")};
  for (uint16_t index = 0; index < camera_count; ++index) {
    rig.cameras.push_back({index, {0, 1, 2}, {0, 0, 0, 1}, 1, 1});
  }
  return format_rig_tables(rig, std::array<float, 3>{});
}

TEST(CameraTablesTest, ImportReplacesEveryEarlierImportAndKeepsTheFilesMode) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "nyc.toml";
  write_text_file(path, kSettings + make_tables(3) + make_tables(3));
  std::filesystem::permissions(path, std::filesystem::perms{0640});
  for (int run = 0; run < 2; ++run) {
    EXPECT_THAT(update_gateway_file(path, make_tables(2)), testing::ElementsAre(6, 0, 0));
    EXPECT_EQ(read_file(path, kMaxFileSize), kSettings + make_tables(2));
  }
  EXPECT_EQ(load_gateway_file(path).gateway.layout.cameras.size(), 2);
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0640});
}

TEST(CameraTablesTest, AnotherKindOfFileIsLeftUnchanged) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "project.toml";
  write_text_file(path, "[project]\n");
  EXPECT_THROW(update_gateway_file(path, make_tables(1)), InputError);
  EXPECT_EQ(read_file(path, kMaxFileSize), "[project]\n");
}

TEST(CameraTablesTest, OnlyTheLinesOfCamerasAreRemoved) {
  const std::pair<const char*, const char*> texts_and_remainders[] = {
      {"a = 1", "a = 1\nNEW\n"},
      {"[[ cameras ]]\nposition = [\n1,\n]\n# Peers\n[[peers]]\n[[cameras]]\nindex = 1\n[http]\n",
       "# Peers\n[[peers]]\n[http]\nNEW\n"},
      {"cameras = [\n{index = 0},\n]\nb = 2\n", "b = 2\nNEW\n"},
      {"\xEF\xBB\xBFx = '''\r\n[[cameras]]'''\r\n[[cameras]]\r\nindex = 0\r\n[site]\r\n",
       "\xEF\xBB\xBFx = '''\r\n[[cameras]]'''\r\n[site]\r\nNEW\r\n"}};
  for (const auto& [text, expected] : texts_and_remainders)
    EXPECT_EQ(replace_camera_tables(text, "f", "NEW\n"), expected);
}

}  // namespace
}  // namespace viewcast::calibration
