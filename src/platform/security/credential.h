// A credential is what one gateway, camera or viewer holds: its Ed25519 private key, its certificate, and the
// certificate of the space's authority. It is stored as those three PEM blocks in one private file.
#pragma once

#include <filesystem>
#include <memory>
#include <string>

#include "core/session/security_provider.h"

namespace viewcast {

class Credential {
 public:
  struct KeyMaterial;

  // Throws InputError, naming `source_name`, unless the key matches the certificate and the authority signed that.
  static Credential parse_pem(std::string pem_text, std::string_view source_name);
  // Also throws InputError if every user of the machine can access the file.
  static Credential load_file(const std::filesystem::path& path);
  // Creates or replaces `path`, with mode 0600.
  void save_file(const std::filesystem::path& path) const;

  [[nodiscard]] const Identity& get_identity() const { return subject_.identity; }
  [[nodiscard]] CredentialSerial get_serial() const { return subject_.serial; }
  [[nodiscard]] const std::string& get_pem_text() const { return pem_text_; }
  [[nodiscard]] const KeyMaterial& get_key_material() const { return *key_material_; }
  [[nodiscard]] bool has_same_authority(const Credential& other) const;

 private:
  Credential() = default;

  std::string pem_text_;
  PeerCredential subject_;
  std::shared_ptr<const KeyMaterial> key_material_;
};

std::optional<Role> parse_role(std::string_view text);
// Parses "SITE/INDEX", or "SITE/NAME" for a viewer.
std::optional<Identity> parse_identity(Role role, std::string_view member_name);
// 16 hexadecimal digits, as `openssl x509 -serial` prints them.
std::string format_serial(CredentialSerial serial);
// The time against which credentials expire.
inline std::chrono::sys_seconds read_wall_time() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}
// "2027-03-01T18:30:00Z".
std::string format_utc_time(std::chrono::sys_seconds time);

}  // namespace viewcast
