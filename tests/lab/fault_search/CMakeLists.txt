# A planted bug proves nothing once its patch no longer applies.
file(GLOB patches CONFIGURE_DEPENDS planted_bugs/*.patch planted_bugs/lasting/*.patch)
foreach(patch IN LISTS patches)
  cmake_path(GET patch STEM name)
  add_test(NAME PlantedBugApplies.${name} COMMAND patch --dry-run --batch --forward --strip=1 --input=${patch}
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
endforeach()
