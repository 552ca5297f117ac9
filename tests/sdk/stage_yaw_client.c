/* Usage: stage_yaw_client GATEWAY VIEWER_CREDENTIAL
 * Hides the only site and shows it again. Exits with 0 if it then has its yaw of 90 degrees. */
#include <unistd.h>

#include "viewcast/viewcast.h"

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  const viewcast_viewer_options options = {.connection = {(const char* const*)&argv[1], 1, argv[2]}};
  viewcast_viewer* viewer = NULL;
  if (viewcast_viewer_create(&options, &viewer) != VIEWCAST_OK) return 2;
  const viewcast_site_layout* sites = NULL;
  size_t site_count = 0;
  while (viewcast_viewer_get_layout(viewer, &sites, &site_count) == VIEWCAST_NO_EVENT) usleep(10000);
  viewcast_viewer_set_layout(viewer, NULL, 0);
  viewcast_viewer_get_layout(viewer, &sites, &site_count);
  const viewcast_site_layout site = {.site_name = "Studio"};
  viewcast_viewer_set_layout(viewer, &site, 1);
  viewcast_viewer_get_layout(viewer, &sites, &site_count);
  float yaw_radians = 0;
  viewcast_viewer_get_stage_yaw(viewer, "studio", &yaw_radians);
  viewcast_viewer_destroy(viewer);
  return yaw_radians > 1.57F && yaw_radians < 1.58F ? 0 : 1;
}
