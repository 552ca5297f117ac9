// Turns a space file into a bundle for each machine: a directory with all that the machine needs.
//
//   gateways/SITE-gateway-INDEX/   gateway.toml, gateway.pem, revocations.crl; browser.pem and token if it uses them
//   edges/SITE-edge-INDEX/         edge.toml, edge.pem, revocations.crl; token, ticket-key-HASH.pem and
//                                  revoked-tickets.txt if it uses them
//   clients/SITE/ROLE-NAME/        credential.pem, and options: the command-line options that connect it;
//                                  revocations.crl once a gateway or an edge that it may use was revoked
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace viewcast {

struct BundleOptions {
  std::filesystem::path space_file;
  std::filesystem::path space_directory;
  std::filesystem::path output_directory;
  bool restores_access = false;  // See access_grants.h.
};

struct BundleReport {
  bool is_authority_new = false;
  size_t issued_credential_count = 0;
  std::vector<std::filesystem::path> changed_bundles;
  std::vector<std::string> warnings;
};

// Creates the authority if there is none, and issues a credential to each member that has no valid one. It never
// replaces a valid credential of the ledger, so the same input gives the same bundles. Throws InputError.
BundleReport write_bundles(const BundleOptions& options);

}  // namespace viewcast
