// A bound, non-blocking UDP socket with the options that UdpHost relies on.
#pragma once

#include "platform/files/file_descriptor.h"
#include "platform/runtime/udp_host.h"

namespace viewcast {

// The source address, with port 0, that the routing table chooses for `destination`. Sends nothing.
std::optional<SocketAddress> find_route_source(const SocketAddress& destination);

class UdpSocket {
 public:
  explicit UdpSocket(const UdpHostConfig& config);

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  // A full send buffer may hold only datagrams that wait for an unplugged neighbour or a slow interface. This continues
  // on another socket of the same port, of which as many are opened as make up config.socket_buffer_size. Returns false
  // if all are full.
  bool switch_send_socket();
  [[nodiscard]] int get_send_descriptor() const { return send_descriptor_; }
  [[nodiscard]] int get_family() const { return family_; }
  [[nodiscard]] SocketAddress get_local_address() const;
  [[nodiscard]] size_t get_receive_buffer_size() const;
  [[nodiscard]] bool has_segmentation_offload() const { return has_segmentation_offload_; }
  [[nodiscard]] const std::vector<std::string>& get_missing_features() const { return missing_features_; }

 private:
  // Unbound.
  UdpSocket(const UdpHostConfig& config, int family);

  void set_options(const UdpHostConfig& config);
  bool open_send_socket();
  [[nodiscard]] size_t get_buffer_size(int option) const;
  // Returns false, and records a missing feature, if the kernel refuses the option.
  bool set_option(int level, int option, int value, std::string_view name, std::string_view consequence);

  UdpHostConfig config_;
  int family_;
  FileDescriptor descriptor_;
  std::vector<FileDescriptor> send_sockets_;  // They receive nothing.
  int send_descriptor_ = -1;
  size_t max_send_socket_count_ = 0;
  bool has_segmentation_offload_ = false;
  std::vector<std::string> missing_features_;
};

}  // namespace viewcast
