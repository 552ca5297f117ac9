// The printed markers, which are AprilTags. Depth gives their size, so a printer may scale them.
#pragma once

#include <Eigen/Core>
#include <filesystem>
#include <vector>

namespace viewcast::capture {

// Marker 0 is the centre of the stage, and marker 1 lies on the +Z axis.
inline constexpr int kMarkerCount = 8;
// On each side, with the black border and without the white margin.
inline constexpr int kMarkerCellCount = 6;

// Whether each cell is white, by row from the top and column from the left.
Eigen::Array<bool, kMarkerCellCount, kMarkerCellCount> get_marker_cells(int marker_index);

// Writes a PDF file with one marker on each page. Throws InputError.
void write_marker_sheets(const std::filesystem::path& path);

using GreyImage = Eigen::Array<uint8_t, Eigen::Dynamic, Eigen::Dynamic, Eigen::RowMajor>;

struct ImageMarker {
  int index = 0;
  Eigen::Matrix<double, 2, 4> corners;  // x and y, in the marker's own order. The image's top left corner is 0, 0.
};

std::vector<ImageMarker> detect_markers(GreyImage& image);

}  // namespace viewcast::capture
