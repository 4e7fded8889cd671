# libheadroom.so: the embedded gateway, the binary protocol's client, the adapter and the C API.
# Nothing in it calls the public classes, so their objects are named here to keep the linker from
# dropping them.
add_library(headroom_shared SHARED capi.cpp
            $<TARGET_OBJECTS:hr_library> $<TARGET_OBJECTS:hr_client>
            $<TARGET_OBJECTS:hr_adapter>)
add_library(headroom::headroom ALIAS headroom_shared)
target_link_libraries(headroom_shared PRIVATE hr_library hr_client hr_adapter)
target_link_options(headroom_shared PRIVATE
                    LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
target_include_directories(headroom_shared PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_compile_features(headroom_shared INTERFACE cxx_std_20)
set_target_properties(headroom_shared PROPERTIES
    OUTPUT_NAME headroom
    EXPORT_NAME headroom
    VERSION ${PROJECT_VERSION}
    SOVERSION 1
    LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}
    LINK_DEPENDS ${CMAKE_CURRENT_SOURCE_DIR}/exports.map)
