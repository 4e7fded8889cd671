# Stages the package under DESTDIR with its final prefix, which the systemd units then name.
set(CPACK_SET_DESTDIR ON)
set(CPACK_INSTALL_PREFIX /usr)
