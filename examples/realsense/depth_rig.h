// Publishes a RealSense camera as a free-running sensor, in the layered depth-plus-colour payload.
#pragma once

#include <librealsense2/rs.hpp>
#include <string>
#include <vector>

// `arguments` are [--sync-master|--sync-slave] CREDENTIAL SERIAL|any X,Y,Z,QX,QY,QZ,QW GATEWAY..., with the camera's
// position and orientation as in the gateway file. Returns an exit code after an error, such as a disconnected camera.
int run_depth_rig(const std::vector<rs2::device>& devices, std::vector<std::string> arguments);
