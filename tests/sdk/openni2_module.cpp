// A software camera for OpenNI2. It sees a red wall at 2 m, with a field of view of 90 degrees. It starts as an Xtion
// does, mirrored, unregistered and at 320 by 240, and delivers no frames until all three have been changed.
#include <Driver/OniDriverAPI.h>

#include <atomic>
#include <cstring>
#include <string>
#include <thread>

// ONI_EXPORT_DRIVER uses these, which no installed header defines.
#define XN_NEW(type, argument) new type(argument)
#define XN_DELETE(object) delete object

namespace {

std::atomic<bool> is_registered = false;

template <typename Value>
OniStatus copy_property(const Value& value, void* data) {
  std::memcpy(data, &value, sizeof(value));
  return ONI_STATUS_OK;
}

class Stream : public oni::driver::StreamBase {
 public:
  Stream(OniSensorType type, const OniVideoMode& mode) : type_(type), mode_(mode) {}

  OniStatus getProperty(int property, void* data, int* /*size*/) override {
    if (property == ONI_STREAM_PROPERTY_VIDEO_MODE) return copy_property(mode_, data);
    if (property == ONI_STREAM_PROPERTY_MIRRORING) return copy_property(is_mirrored_, data);
    if (property == ONI_STREAM_PROPERTY_HORIZONTAL_FOV) return copy_property(1.5707963F, data);
    return ONI_STATUS_NOT_SUPPORTED;
  }
  OniStatus setProperty(int property, const void* data, int /*size*/) override {
    if (property == ONI_STREAM_PROPERTY_VIDEO_MODE)
      return copy_property(*static_cast<const OniVideoMode*>(data), &mode_);
    if (property == ONI_STREAM_PROPERTY_MIRRORING)
      return copy_property(*static_cast<const OniBool*>(data), &is_mirrored_);
    return ONI_STATUS_NOT_SUPPORTED;
  }
  OniStatus start() override {
    if (!is_mirrored_ && mode_.resolutionX == 640) std::thread([this] { produce_frames(); }).detach();
    return ONI_STATUS_OK;
  }
  void stop() override {}

 private:
  void produce_frames() {
    const std::string pixel = type_ == ONI_SENSOR_DEPTH ? "\xd0\x07" : "\xc8\x01\x01";
    for (auto time = std::chrono::steady_clock::now();; time += std::chrono::microseconds(33'333)) {
      std::this_thread::sleep_until(time);
      if (!is_registered) continue;
      OniFrame* frame = getServices().acquireFrame();
      frame->sensorType = type_;
      frame->videoMode = mode_;
      frame->width = mode_.resolutionX;
      frame->height = mode_.resolutionY;
      for (int offset = 0; offset < frame->dataSize; ++offset)
        static_cast<char*>(frame->data)[offset] = pixel[offset % pixel.size()];
      raiseNewFrame(frame);
      getServices().releaseFrame(frame);
    }
  }

  OniSensorType type_;
  OniVideoMode mode_;
  OniBool is_mirrored_ = TRUE;
};

class Device : public oni::driver::DeviceBase {
 public:
  OniStatus getSensorInfoList(OniSensorInfo** sensors, int* count) override {
    *sensors = sensors_;
    *count = 2;
    return ONI_STATUS_OK;
  }
  oni::driver::StreamBase* createStream(OniSensorType type) override {
    return new Stream(type, type == ONI_SENSOR_DEPTH ? depth_modes_[0] : color_modes_[0]);
  }
  void destroyStream(oni::driver::StreamBase* /*stream*/) override {}
  OniBool isImageRegistrationModeSupported(OniImageRegistrationMode /*mode*/) override { return TRUE; }
  OniStatus setProperty(int property, const void* /*data*/, int /*size*/) override {
    if (property == ONI_DEVICE_PROPERTY_IMAGE_REGISTRATION) is_registered = true;
    return ONI_STATUS_OK;
  }

 private:
  OniVideoMode depth_modes_[2]{{ONI_PIXEL_FORMAT_DEPTH_1_MM, 320, 240, 30},
                               {ONI_PIXEL_FORMAT_DEPTH_1_MM, 640, 480, 30}};
  OniVideoMode color_modes_[2]{{ONI_PIXEL_FORMAT_RGB888, 320, 240, 30}, {ONI_PIXEL_FORMAT_RGB888, 640, 480, 30}};
  OniSensorInfo sensors_[2]{{ONI_SENSOR_DEPTH, 2, depth_modes_}, {ONI_SENSOR_COLOR, 2, color_modes_}};
};

class Driver : public oni::driver::DriverBase {
 public:
  using DriverBase::DriverBase;

  OniStatus tryDevice(const char* /*uri*/) override {
    const OniDeviceInfo device{.uri = "software"};
    deviceConnected(&device);
    return ONI_STATUS_OK;
  }
  oni::driver::DeviceBase* deviceOpen(const char* /*uri*/, const char* /*mode*/) override { return new Device; }
  void deviceClose(oni::driver::DeviceBase* /*device*/) override {}
  void shutdown() override {}
  void* enableFrameSync(oni::driver::StreamBase** /*streams*/, int /*count*/) override { return this; }
};

}  // namespace

ONI_EXPORT_DRIVER(Driver)
