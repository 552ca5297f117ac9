#include "tools/recording/recorded_layout.h"

#include <cfloat>

#include "platform/files/json_field.h"

namespace viewcast::recording {
namespace {

float read_float(const JsonField& field) {
  return static_cast<float>(field.get_number({.minimum = -FLT_MAX, .maximum = FLT_MAX}));
}

template <size_t kCount>
std::array<float, kCount> read_floats(const JsonField& field) {
  std::array<float, kCount> values{};
  std::ranges::transform(field.get_elements(kCount, kCount), values.begin(), read_float);
  return values;
}

SiteLayout read_site(const JsonField& field) {
  SiteLayout site{.site_name = field.get_member("name").get_string(),
                  .stage = read_floats<3>(field.get_member("stage"))};
  if (!is_valid_name(site.site_name)) field.get_member("name").reject_value("a site's name");
  if (const auto yaw = field.find_member("stage_yaw_radians")) site.stage_yaw_radians = read_float(*yaw);
  for (const JsonField& position : field.get_member("dancer_positions").get_elements(0, SIZE_MAX)) {
    site.dancer_positions.push_back(read_floats<3>(position));
  }
  for (const JsonField& camera : field.get_member("cameras").get_elements(0, SIZE_MAX)) {
    site.cameras.push_back(
        {.camera_index = static_cast<uint16_t>(camera.get_member("index").get_integer({.maximum = UINT16_MAX})),
         .position = read_floats<3>(camera.get_member("position")),
         .orientation = read_floats<4>(camera.get_member("orientation")),
         .horizontal_fov_radians = read_float(camera.get_member("horizontal_fov_radians")),
         .vertical_fov_radians = read_float(camera.get_member("vertical_fov_radians"))});
  }
  return site;
}

// Returns the element of `array` that has the same `key` as `element`, which is appended if there is none.
nlohmann::json& find_or_append(nlohmann::json& array, const nlohmann::json& element, const char* key) {
  for (nlohmann::json& other : array) {
    if (other.at(key) == element.at(key)) return other;
  }
  return array.emplace_back(element);
}

}  // namespace

std::string format_layout(const SpaceLayout& layout) {
  nlohmann::json::array_t entries;
  for (const SiteLayout& site : layout.sites) {
    nlohmann::json::array_t cameras;
    for (const CameraLayout& camera : site.cameras) {
      cameras.push_back({{"index", camera.camera_index},
                         {"position", camera.position},
                         {"orientation", camera.orientation},
                         {"horizontal_fov_radians", camera.horizontal_fov_radians},
                         {"vertical_fov_radians", camera.vertical_fov_radians}});
    }
    entries.push_back({{"name", site.site_name},
                       {"stage", site.stage},
                       {"stage_yaw_radians", site.stage_yaw_radians},
                       {"cameras", cameras},
                       {"dancer_positions", site.dancer_positions}});
  }
  return nlohmann::json{{"sites", entries}}.dump();
}

SpaceLayout parse_layout(std::string_view text, const std::string& file_name) {
  const nlohmann::json root = parse_json(text, file_name);
  JsonField::Document document{.file_name = file_name};
  SpaceLayout layout;
  for (const JsonField& site : JsonField(root, "layout", document).get_member("sites").get_elements(0, SIZE_MAX)) {
    layout.sites.push_back(read_site(site));
  }
  return layout;
}

std::string merge_layouts(std::string_view earlier_text, std::string_view text, const std::string& file_name) {
  parse_layout(text, file_name);
  if (earlier_text.empty()) return std::string(text);
  nlohmann::json layout = parse_json(text, file_name);
  const nlohmann::json earlier_layout = parse_json(earlier_text, file_name);
  for (const nlohmann::json& earlier_site : earlier_layout.at("sites")) {
    nlohmann::json& site = find_or_append(layout.at("sites"), earlier_site, "name");
    for (const nlohmann::json& camera : earlier_site.at("cameras")) find_or_append(site.at("cameras"), camera, "index");
  }
  return layout.dump();
}

}  // namespace viewcast::recording
