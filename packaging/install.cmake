# Install rules, and the Debian packages viewcast and viewcast-lab that CPack makes from them.
# The installed tree is relocatable.
include(GNUInstallDirs)
include(CMakePackageConfigHelpers)

set(generated_directory ${PROJECT_BINARY_DIR}/packaging)
set(cmake_package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/viewcast)

add_library(viewcast::viewcast ALIAS viewcast_shared)
install(TARGETS viewcast)
install(TARGETS viewcast-lab COMPONENT lab)
install(TARGETS viewcast_shared viewcast_rgbd_shared EXPORT viewcast INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(DIRECTORY include/viewcast TYPE INCLUDE)

install(EXPORT viewcast NAMESPACE viewcast:: FILE viewcast-config.cmake DESTINATION ${cmake_package_directory})
write_basic_package_version_file(${generated_directory}/viewcast-config-version.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${generated_directory}/viewcast-config-version.cmake DESTINATION ${cmake_package_directory})

file(RELATIVE_PATH relative_include_directory ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(packaging/viewcast.pc.in ${generated_directory}/viewcast.pc @ONLY)
install(FILES ${generated_directory}/viewcast.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)

install(DIRECTORY bindings/python/viewcast DESTINATION lib/python3/dist-packages PATTERN __pycache__ EXCLUDE)
install(FILES packaging/viewcast-gateway.service packaging/viewcast-edge.service packaging/viewcast-chrony-burst.service
        DESTINATION lib/systemd/system)
install(FILES packaging/60-viewcast.conf DESTINATION lib/sysctl.d)
install(DIRECTORY docs/ examples TYPE DOC PATTERN __pycache__ EXCLUDE)
install(PROGRAMS packaging/viewcast-install-bundle packaging/viewcast-install-edge-bundle TYPE SBIN)

# Debian requires the best compression, and no timestamp.
function(viewcast_install_compressed source destination component)
  set(file ${generated_directory}/${destination})
  configure_file(packaging/${source} ${file} @ONLY)
  execute_process(COMMAND gzip --best --no-name --force ${file} COMMAND_ERROR_IS_FATAL ANY)
  cmake_path(GET destination PARENT_PATH directory)
  install(FILES ${file}.gz DESTINATION ${CMAKE_INSTALL_DATAROOTDIR}/${directory} COMPONENT ${component})
endfunction()
viewcast_install_compressed(viewcast.1 man/man1/viewcast.1 product)
viewcast_install_compressed(viewcast.1 man/man1/viewcast-lab.1 lab)
viewcast_install_compressed(viewcast-install-bundle.8 man/man8/viewcast-install-bundle.8 product)
viewcast_install_compressed(viewcast-install-edge-bundle.8 man/man8/viewcast-install-edge-bundle.8 product)
viewcast_install_compressed(debian/changelog doc/viewcast/changelog product)
viewcast_install_compressed(debian/changelog doc/viewcast-lab/changelog lab)
install(FILES README.md CHANGELOG.md packaging/debian/copyright TYPE DOC)
install(SCRIPT packaging/rewrite_links.cmake)
install(CODE "
  get_filename_component(prefix \"\${CMAKE_INSTALL_PREFIX}/\" ABSOLUTE)
  get_filename_component(doc_directory \"${CMAKE_INSTALL_DOCDIR}\" ABSOLUTE BASE_DIR \"\${prefix}\")
  get_filename_component(include_directory \"${CMAKE_INSTALL_INCLUDEDIR}\" ABSOLUTE BASE_DIR \"\${prefix}\")
  viewcast_rewrite_links(\"\$ENV{DESTDIR}\${doc_directory}\" \"\$ENV{DESTDIR}\${include_directory}\")")
install(FILES packaging/debian/copyright DESTINATION ${CMAKE_INSTALL_DOCDIR}-lab COMPONENT lab)
install(FILES packaging/debian/lintian-overrides DESTINATION share/lintian/overrides RENAME viewcast)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_CONTACT "viewcast maintainers <maintainers@viewcast.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "relay overlay for live multi-site 3D spaces")
set(CPACK_DEB_COMPONENT_INSTALL ON)
set(CPACK_DEBIAN_LAB_DESCRIPTION "The demo, the testbed, the simulator and the checker.")
set(CPACK_DEBIAN_LAB_PACKAGE_DEPENDS "viewcast (= ${PROJECT_VERSION})")
set(CPACK_DEBIAN_PRODUCT_PACKAGE_NAME viewcast)
set(CPACK_DEBIAN_PRODUCT_DESCRIPTION "The gateway, the edge and their web pages, the command-line tools,
and the C, C++, Python and TypeScript client libraries.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION net)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_GENERATE_SHLIBS ON)
set(CPACK_DEBIAN_PRODUCT_PACKAGE_DEPENDS "adduser, chrony, procps")
set(CPACK_DEBIAN_PRODUCT_PACKAGE_SUGGESTS "ffmpeg, python3 (>= 3.11), viewcast-lab")
set(CPACK_DEBIAN_PRODUCT_PACKAGE_CONTROL_EXTRA postinst prerm postrm triggers)
list(TRANSFORM CPACK_DEBIAN_PRODUCT_PACKAGE_CONTROL_EXTRA PREPEND ${PROJECT_SOURCE_DIR}/packaging/debian/)
set(CPACK_DEBIAN_PRODUCT_PACKAGE_CONTROL_STRICT_PERMISSION ON)
# Otherwise the directories in the package take their modes from the builder's umask.
set(CPACK_INSTALL_DEFAULT_DIRECTORY_PERMISSIONS
  OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)
include(CPack)
