#include "tools/calibration/camera_tables.h"

#include <fmt/format.h>

#include <regex>
#include <set>

#include "daemon/config/gateway_file.h"
#include "daemon/config/toml_field.h"
#include "platform/files/read_file.h"
#include "platform/files/replace_file.h"

namespace viewcast::calibration {
namespace {

// Numbered from 1.
std::set<size_t> find_camera_lines(const toml::table& document) {
  std::set<size_t> line_numbers;
  const auto add_lines = [&](const toml::node& node) {
    for (size_t line = node.source().begin.line; line <= node.source().end.line; ++line) line_numbers.insert(line);
  };
  const toml::array* cameras = document["cameras"].as_array();
  if (cameras == nullptr) return line_numbers;
  for (const toml::node& camera : *cameras) {
    if (!camera.is_table() || camera.as_table()->is_inline()) break;
    line_numbers.insert(camera.source().begin.line);
    for (const auto& [key, value] : *camera.as_table()) add_lines(value);
  }
  if (line_numbers.empty()) add_lines(*cameras);
  return line_numbers;
}

bool is_import_comment(std::string_view line) {
  static const std::regex kPattern(R"(# (Camera \d{1,3} is "|\d{1,3} cameras from a .{1,20} file\. \[site\]))");
  return std::regex_search(line.begin(), line.end(), kPattern, std::regex_constants::match_continuous);
}

}  // namespace

std::string format_rig_tables(const ImportedRig& rig, const std::optional<std::array<float, 3>>& stage) {
  std::string text =
      fmt::format("\n# {} cameras from a {} file. [site] {}\n", rig.cameras.size(), rig.format_name,
                  stage ? fmt::format("needs stage = [{}]", fmt::join(*stage, ", ")) : "may have any stage");
  for (size_t index = 0; index < rig.camera_names.size(); ++index) {
    const std::string& name = rig.camera_names[index];
    if (!name.empty()) text += fmt::format("# Camera {0} is {1}{2}{1}\n", index, name[0] == '"' ? "" : "\"", name);
  }
  return text + format_camera_tables(rig.cameras, stage ? PoseOrigin::kSpace : PoseOrigin::kStage);
}

std::string replace_camera_tables(std::string_view text, const std::string& file_name, std::string_view tables) {
  const std::set<size_t> camera_lines = find_camera_lines(parse_toml(text, file_name));
  const std::string newline = text.find("\r\n") == std::string_view::npos ? "\n" : "\r\n";
  std::string result;
  for (size_t line_number = 1; !text.empty(); ++line_number) {
    const std::string_view line = text.substr(0, std::min(text.find('\n'), text.size() - 1) + 1);
    text.remove_prefix(line.size());
    if (!camera_lines.contains(line_number) && !is_import_comment(line)) result += line;
  }
  result.erase(result.find_last_not_of("\r\n") + 1);
  return result + newline + std::regex_replace(std::string(tables), std::regex("\n"), newline);
}

std::array<float, 3> update_gateway_file(const std::filesystem::path& path, std::string_view tables) {
  const std::string text = replace_camera_tables(read_file(path, kMaxFileSize), path.string(), tables);
  // The file may be for another machine, so its host names are not resolved.
  uint32_t address_count = 0;
  const GatewayFile file =
      parse_gateway_file(text, path, [&](std::string_view) { return SocketAddress::from_ipv4(++address_count, 1); });
  replace_text_file(path, text);
  return file.gateway.layout.stage;
}

}  // namespace viewcast::calibration
