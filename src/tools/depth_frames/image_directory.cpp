#include "tools/depth_frames/image_directory.h"

#include <fmt/format.h>

#include <map>
#include <ranges>
#include <regex>

#include "core/base/error.h"
#include "platform/log/log.h"
#include "tools/depth_frames/image_file.h"
#include "tools/depth_frames/intrinsics_file.h"

namespace viewcast::capture {
namespace {

namespace fs = std::filesystem;

using NumberedFiles = std::map<double, fs::path>;

struct Listing {
  std::vector<fs::path> depth_paths;
  std::vector<fs::path> color_paths;
  // Images whose names do not tell their kind, by their names without long numbers. Decoding one image of each
  // entry is enough.
  std::map<std::string, std::vector<fs::path>> unclassified_paths;
  std::vector<fs::path> intrinsics_files;
  std::vector<fs::path> color_intrinsics_files;
  bool has_tum_index = false;
};

std::string convert_to_lowercase(std::string text) {
  std::ranges::transform(text, text.begin(), [](unsigned char letter) { return std::tolower(letter); });
  return text;
}

std::vector<double> parse_name_numbers(const fs::path& path) {
  static const std::regex kNumber(R"(\d{1,20}(\.\d{1,20})?)");
  const std::string stem = path.stem().string();
  std::vector<double> numbers;
  for (std::sregex_iterator match(stem.begin(), stem.end(), kNumber); match != std::sregex_iterator(); ++match)
    numbers.push_back(std::stod(match->str()));
  return numbers;
}

// A name such as 1700000000.5000000.png may have 5,000,000 nanoseconds without leading zeros, and not half a second.
// Such a series has fractions of nine digits and shorter ones, and none of them starts with 0.
void reject_unpadded_nanoseconds(const std::vector<fs::path>& paths) {
  static const std::regex kTimestamp(R"(\d\.(\d+)\D*$)");
  constexpr std::ptrdiff_t kNanosecondDigitCount = 9;
  const fs::path* short_path = nullptr;
  bool has_nanoseconds = false;
  for (const fs::path& path : paths) {
    const std::string stem = path.stem().string();
    std::smatch match;
    if (!std::regex_search(stem, match, kTimestamp)) return;
    if (match.str(1) == "0") continue;
    if (match.str(1).starts_with('0') || match.length(1) > kNanosecondDigitCount) return;
    has_nanoseconds |= match.length(1) == kNanosecondDigitCount;
    if (match.length(1) < kNanosecondDigitCount) short_path = &path;
  }
  if (!has_nanoseconds || short_path == nullptr) return;
  throw InputError(
      fmt::format("{}: the timestamp has fewer than the 9 decimals of the other names, so its time is ambiguous; pad "
                  "nanoseconds with "
                  "leading zeros, or a decimal fraction with trailing zeros",
                  short_path->string()));
}

// The key is the last number that varies between the names, so the 16 in 0007_depth16.png is skipped. All paths must
// be of one series, so that two cameras or two takes are never interleaved.
NumberedFiles number_files(const std::vector<fs::path>& paths) {
  reject_unpadded_nanoseconds(paths);
  std::vector<std::pair<std::vector<double>, fs::path>> entries;
  entries.reserve(paths.size());
  for (const fs::path& path : paths) entries.emplace_back(parse_name_numbers(path), path);
  const auto has_constant_suffix = [&](const auto& entry) {
    return entry.first.size() > 1 && entry.first.back() == entries[0].first.back();
  };
  while (entries.size() > 1 && std::ranges::all_of(entries, has_constant_suffix)) {
    for (auto& [numbers, path] : entries) numbers.pop_back();
  }
  std::ranges::sort(entries);
  NumberedFiles files;
  for (const auto& [numbers, path] : entries) {
    const double number = numbers.empty() ? 0 : numbers.back();
    if (!files.empty()) {
      const auto& [previous_number, previous_path] = *files.rbegin();
      if (number <= previous_number || previous_path.parent_path() != path.parent_path()) {
        throw InputError(
            fmt::format("{} and {} belong to different series; a directory holds one take of one camera, and the "
                        "last number that varies between its file names must rise",
                        previous_path.string(), path.string()));
      }
    }
    files.emplace(number, path);
  }
  return files;
}

enum class ImageKind : uint8_t { kUnknown, kDepth, kColor };

bool has_color_word(const std::string& name) {
  static const std::regex kColor("colou?r|rgb(?![-_]?d([^a-z]|$))");
  return std::regex_search(name, kColor);
}

// The file's own name decides before that of its directory. A name with both words, such as aligned_depth_to_color or
// color_aligned_to_depth, does not tell.
ImageKind classify_name(const fs::path& name) {
  for (const std::string& part : {name.filename().string(), name.parent_path().string()}) {
    const bool is_depth = part.find("depth") != std::string::npos;
    const bool is_color = has_color_word(part);
    if (is_depth && is_color) break;
    if (is_depth || is_color) return is_depth ? ImageKind::kDepth : ImageKind::kColor;
  }
  return ImageKind::kUnknown;
}

// The first readable image decides.
bool is_depth_series(const std::vector<fs::path>& paths) {
  for (const fs::path& path : paths) {
    try {
      return has_depth_format(path);
    } catch (const InputError&) {
      continue;  // Loading the image reports the error.
    }
  }
  return false;
}

void add_file(const fs::path& directory, const fs::path& path, Listing& listing) {
  static const std::regex kIntrinsics(R"((intrinsic|cam_k|camera_param)[^/]*\.(json|txt)$)");
  static const std::regex kImage(R"(\.(png|jpe?g|bmp|ppm|pgm|tiff?|webp|exr|npy)$)");
  static const std::regex kIgnored(
      R"((^|/)\.|(^|[^a-z])(masks?|labels?|ir|infrared|conf(idence)?|poses?|vis|colormap)[^a-z])");
  static const std::regex kFrameNumber(R"(\d{3,}(?=[^/]*$))");
  const std::string name = convert_to_lowercase(path.lexically_relative(directory).string());
  listing.has_tum_index |= name == "depth.txt";
  if (std::regex_search(name, kIgnored)) return;
  const ImageKind kind = classify_name(name);
  if (std::regex_search(name, kIntrinsics))
    (kind != ImageKind::kDepth && has_color_word(name) ? listing.color_intrinsics_files : listing.intrinsics_files)
        .push_back(path);
  // A WebP file without such a word is usually a preview of the take.
  if (!std::regex_search(name, kImage) || (name.ends_with(".webp") && kind != ImageKind::kColor)) return;
  if (kind == ImageKind::kUnknown) {
    listing.unclassified_paths[std::regex_replace(name, kFrameNumber, "")].push_back(path);
  } else {
    (kind == ImageKind::kDepth ? listing.depth_paths : listing.color_paths).push_back(path);
  }
}

Listing list_directory(const fs::path& directory) {
  std::error_code error;
  fs::recursive_directory_iterator entry(directory, fs::directory_options::follow_directory_symlink, error);
  if (error) throw InputError(fmt::format("{}: {}", directory.string(), error.message()));
  Listing listing;
  for (size_t file_count = 0; entry != fs::end(entry); ++entry) {
    if (entry.depth() > 0) entry.disable_recursion_pending();
    if (++file_count > ImageDirectory::kMaxFileCount)
      throw InputError(fmt::format("{}: expected at most {} files", directory.string(), ImageDirectory::kMaxFileCount));
    if (entry->is_regular_file()) add_file(directory, entry->path(), listing);
  }
  for (const auto& [name, paths] : listing.unclassified_paths)
    std::ranges::copy(paths, std::back_inserter(is_depth_series(paths) ? listing.depth_paths : listing.color_paths));
  if (listing.depth_paths.empty()) {
    throw InputError(
        fmt::format("{}: found no depth image; expected 16-bit PNG or NumPy files in the directory or in "
                    "one of its subdirectories",
                    directory.string()));
  }
  return listing;
}

// Returns the colour image whose number is nearest to that of `depth`, if it is nearer than half of the usual step
// between depth images. A frame number therefore matches only itself.
std::optional<fs::path> find_color_file(const NumberedFiles& color_files, double number, double step) {
  auto nearest = color_files.lower_bound(number);
  if (nearest == color_files.end() ||
      (nearest != color_files.begin() && number - std::prev(nearest)->first < nearest->first - number))
    --nearest;
  if (std::abs(nearest->first - number) > step * 0.6) return std::nullopt;
  return nearest->second;
}

fs::path select_intrinsics_file(const DirectoryOptions& options, const Listing& listing) {
  if (!options.intrinsics_file.empty()) return options.intrinsics_file;
  // Depths that are registered to the colours have the colour camera's lens.
  const std::vector<fs::path>& files =
      listing.intrinsics_files.empty() ? listing.color_intrinsics_files : listing.intrinsics_files;
  if (files.size() == 1) return files[0];
  throw InputError(fmt::format(R"({}: found {} intrinsics files, expected 1; set intrinsics_file, or write )"
                               R"(intrinsics.json as {{"fx": 525, "fy": 525, "cx": 319.5, "cy": 239.5}})",
                               options.path.string(), files.size()));
}

template <typename Sample>
std::vector<Sample> take_samples(Image<Sample> image, const Lens& lens, const fs::path& path) {
  if (image.width == lens.width && image.height == lens.height) return std::move(image.samples);
  throw InputError(
      fmt::format("{}: the image has {} by {} pixels, but the intrinsics and the first image imply {} by {}",
                  path.string(), image.width, image.height, lens.width, lens.height));
}

}  // namespace

double compute_median_step(const std::vector<double>& numbers) {
  if (numbers.size() < 2) return INFINITY;
  std::vector<double> steps(numbers.size() - 1);
  for (size_t index = 0; index < steps.size(); ++index) steps[index] = numbers[index + 1] - numbers[index];
  std::ranges::sort(steps);
  return steps[steps.size() / 2];
}

ImageDirectory::ImageDirectory(const DirectoryOptions& options) {
  const Listing listing = list_directory(options.path);
  const NumberedFiles depth_files = number_files(listing.depth_paths);
  const NumberedFiles color_files = number_files(listing.color_paths);
  const auto depth_numbers = depth_files | std::views::keys;
  const double step = compute_median_step({depth_numbers.begin(), depth_numbers.end()});
  for (const auto& [number, path] : depth_files) {
    const std::optional<fs::path> color_path =
        color_files.empty() ? fs::path() : find_color_file(color_files, number, step);
    if (!color_path) continue;
    pairs_.push_back({path, *color_path});
    frame_numbers_.push_back(number);
  }
  unpaired_count_ = depth_files.size() - pairs_.size();
  if (pairs_.empty()) {
    throw InputError(fmt::format("{}: no depth image has the number of a colour image; the first are {} and {}",
                                 options.path.string(), depth_files.begin()->second.string(),
                                 color_files.begin()->second.string()));
  }

  const fs::path intrinsics_file = select_intrinsics_file(options, listing);
  const Image<uint16_t> depth_image = load_depth_image(pairs_[0].depth_path);
  ImageFormat format{.depth_size = {depth_image.width, depth_image.height},
                     .depth_unit_meters = options.depth_unit_meters};
  if (!pairs_[0].color_path.empty()) {
    const Image<uint8_t> color_image = load_color_image(pairs_[0].color_path);
    format.color_size.emplace(color_image.width, color_image.height);
  }
  if (listing.has_tum_index) format.default_depth_scale = 5000;
  if (depth_image.is_in_millimeters) format.depth_unit_meters = 0.001;
  sensor_ = load_sensor_model(intrinsics_file, format);
  const bool is_registered = sensor_.color == sensor_.depth.resize_image(sensor_.color.width, sensor_.color.height);
  if (options.intrinsics_file.empty() && is_registered && !listing.color_intrinsics_files.empty() &&
      (format.color_size || listing.intrinsics_files.empty())) {
    write_log_line(
        "viewcast: warning: {}: the depths are taken as registered to the colours, so both have the lens of {}; "
        "if they are not, set intrinsics_file to a JSON file with the depth camera's lens and a color_matrix",
        options.path.string(), intrinsics_file.string());
  }
  static_cast<void>(load_frame(0));
}

DepthFrame ImageDirectory::load_frame(size_t index) const {
  const auto& [depth_path, color_path] = pairs_.at(index);
  DepthFrame frame{.sensor = sensor_, .depths = take_samples(load_depth_image(depth_path), sensor_.depth, depth_path)};
  if (!color_path.empty()) frame.colors = take_samples(load_color_image(color_path), sensor_.color, color_path);
  return frame;
}

}  // namespace viewcast::capture
