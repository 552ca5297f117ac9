// Ties the credentials of gateways and edges to machines. A credential is named after a position in the space file's
// list, so removing or replacing a machine passes its credential on to another one, while the first still holds it.
#pragma once

#include "tools/space/space_directory.h"
#include "tools/space/space_file.h"

namespace viewcast {

// Records the address for which each credential is about to be bundled, and for which `bundle_directory` has it now.
// Returns a warning for each credential in use that a machine outside `space` holds. Requires a valid credential for
// each member of `space`.
std::vector<std::string> record_machines(const SpaceFile& space, const std::filesystem::path& bundle_directory,
                                         SpaceDirectory& directory);

}  // namespace viewcast
