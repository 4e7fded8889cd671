# Runs at install time, because only then is the prefix that the units must name known.
# The caller sets `templates`, `scratch`, `bin_folder` and `doc_folder`.
cmake_path(ABSOLUTE_PATH bin_folder BASE_DIRECTORY "${CMAKE_INSTALL_PREFIX}")
cmake_path(ABSOLUTE_PATH doc_folder BASE_DIRECTORY "${CMAKE_INSTALL_PREFIX}")
set(program "${bin_folder}/headroom")

function(install_units scope destination)
    foreach(unit headroom@.service headroom.target)
        configure_file("${templates}/${unit}.in" "${scratch}/${scope}/${unit}" @ONLY)
        file(INSTALL "${scratch}/${scope}/${unit}" DESTINATION "${CMAKE_INSTALL_PREFIX}/${destination}")
    endforeach()
    set(CMAKE_INSTALL_MANIFEST_FILES "${CMAKE_INSTALL_MANIFEST_FILES}" PARENT_SCOPE)
endfunction()

set(cluster_file /var/lib/headroom/cluster.toml)
set(boot_target multi-user.target)
set(unit_order "Wants=network-online.target\nAfter=network-online.target remote-fs.target")
set(unit_account "User=headroom\nStateDirectory=headroom\nStateDirectoryMode=0750\nProtectSystem=full\nProtectHome=yes")
install_units(system lib/systemd/system)

set(cluster_file %h/headroom/cluster.toml)
set(boot_target default.target)
set(unit_order "")
set(unit_account "")
install_units(user share/systemd/user)
