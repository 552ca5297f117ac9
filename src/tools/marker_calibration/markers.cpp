#include "tools/marker_calibration/markers.h"

#include <apriltag/apriltag.h>
#include <apriltag/tag16h5.h>
#include <fmt/format.h>
#include <hpdf.h>

#include <algorithm>
#include <memory>

#include "platform/files/write_file.h"

namespace viewcast::capture {
namespace {

// Of the family 16h5, whose large cells stay legible at a flat angle. The image of any of these in a studio's mirror
// differs from all of them in at least 4 cells.
constexpr std::array<int, kMarkerCount> kTagIds{0, 1, 2, 3, 5, 6, 8, 10};
constexpr int kMaxCorrectedCellCount = 1;

template <typename Object>
std::unique_ptr<Object, void (*)(Object*)> take_ownership(Object* object, void (*destroy)(Object*)) {
  if (object == nullptr) throw std::bad_alloc();
  return {object, destroy};
}

std::string describe_marker(int index) {
  if (index == 0) return "Marker 0: lay it on the centre of the stage.";
  if (index == 1) return "Marker 1: lay it about 1 m from marker 0, toward the audience.";
  return fmt::format("Marker {}: lay it anywhere on the stage, apart from the others.", index);
}

void draw_marker_page(HPDF_Doc document, int index) {
  constexpr float kCellSize = 27 * 72 / 25.4F;  // 27 mm, which leaves a white margin of almost a cell.
  constexpr float kSide = kMarkerCellCount * kCellSize;
  HPDF_Page page = HPDF_AddPage(document);
  HPDF_Page_SetSize(page, HPDF_PAGE_SIZE_A4, HPDF_PAGE_PORTRAIT);
  const float left = (HPDF_Page_GetWidth(page) - kSide) / 2;
  const float bottom = (HPDF_Page_GetHeight(page) - kSide) / 2;
  const auto is_white = get_marker_cells(index);
  for (int row = 0; row < kMarkerCellCount; ++row) {
    for (int column = 0; column < kMarkerCellCount; ++column) {
      if (is_white(row, column)) continue;
      HPDF_Page_Rectangle(page, left + (column * kCellSize), bottom + kSide - ((row + 1) * kCellSize), kCellSize,
                          kCellSize);
    }
  }
  HPDF_Page_Fill(page);
  HPDF_Page_BeginText(page);
  HPDF_Page_SetFontAndSize(page, HPDF_GetFont(document, "Helvetica", nullptr), 14);
  HPDF_Page_TextOut(page, left, bottom - (1.5F * kCellSize), describe_marker(index).c_str());
  HPDF_Page_EndText(page);
}

}  // namespace

Eigen::Array<bool, kMarkerCellCount, kMarkerCellCount> get_marker_cells(int marker_index) {
  const auto family = take_ownership(tag16h5_create(), tag16h5_destroy);
  const auto image = take_ownership(apriltag_to_image(family.get(), kTagIds.at(marker_index)), image_u8_destroy);
  const Eigen::Map<GreyImage> pixels(image->buf, image->height, image->stride);
  return pixels.block<kMarkerCellCount, kMarkerCellCount>(1, 1) != 0;
}

void write_marker_sheets(const std::filesystem::path& path) {
  const auto document = take_ownership(HPDF_New(nullptr, nullptr), HPDF_Free);
  for (int index = 0; index < kMarkerCount; ++index) draw_marker_page(document.get(), index);
  if (HPDF_GetError(document.get()) != HPDF_OK || HPDF_SaveToStream(document.get()) != HPDF_OK)
    throw std::runtime_error(fmt::format("libharu failed with the error {:#x}", HPDF_GetError(document.get())));
  HPDF_UINT32 size = HPDF_GetStreamSize(document.get());
  std::string content(size, '\0');
  HPDF_ReadFromStream(document.get(), reinterpret_cast<HPDF_BYTE*>(content.data()), &size);
  write_text_file(path, content);
}

std::vector<ImageMarker> detect_markers(GreyImage& image) {
  const auto family = take_ownership(tag16h5_create(), tag16h5_destroy);
  const auto detector = take_ownership(apriltag_detector_create(), apriltag_detector_destroy);
  apriltag_detector_add_family_bits(detector.get(), family.get(), kMaxCorrectedCellCount);
  detector->quad_decimate = 1;
  detector->qtp.min_white_black_diff = 20;
  const auto width = static_cast<int32_t>(image.cols());
  image_u8_t input{.width = width, .height = static_cast<int32_t>(image.rows()), .stride = width, .buf = image.data()};
  const auto detections = take_ownership(apriltag_detector_detect(detector.get(), &input), apriltag_detections_destroy);
  std::vector<ImageMarker> markers;
  for (int position = 0; position < zarray_size(detections.get()); ++position) {
    const apriltag_detection_t* detection = nullptr;
    zarray_get(detections.get(), position, &detection);
    const auto index = static_cast<int>(std::ranges::find(kTagIds, detection->id) - kTagIds.begin());
    if (index < kMarkerCount) markers.push_back({index, Eigen::Matrix<double, 2, 4>(&detection->p[0][0])});
  }
  return markers;
}

}  // namespace viewcast::capture
