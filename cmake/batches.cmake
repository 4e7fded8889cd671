# Compiles a target's sources in batches, each of which parses the headers once. So names that are
# local to a file must still be unique within the target. See journal/batched-build.md.

# A planted bug replaces a whole object file, so the source that it patches is compiled alone. That
# holds in every kind of build, so that no clash of names can show in only one.
file(GLOB patches CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/planted/*.patch
     ${PROJECT_SOURCE_DIR}/tests/planted/*.also)
foreach(patch ${patches})
    file(STRINGS ${patch} header REGEX "^--- a/")
    string(REPLACE "--- a/" ${PROJECT_SOURCE_DIR}/ source ${header})
    list(APPEND planted_sources ${source})
endforeach()

# Cuts the sorted names in two, and so on until each part fits. Each cut is at the name with the
# least hash in the middle third. So a new file seldom moves one, and other batches stay cached.
function(headroom_cut_batches size_max names)
    list(LENGTH names count)
    if(count LESS_EQUAL size_max)
        list(GET names 0 first)
        string(MAKE_C_IDENTIFIER ${first} batch)
        set_source_files_properties(${names} PROPERTIES UNITY_GROUP ${batch})
        return()
    endif()
    math(EXPR from "${count} / 3")
    math(EXPR to "${count} - ${from}")
    set(least z)
    foreach(place RANGE ${from} ${to})
        list(GET names ${place} name)
        string(MD5 hash ${name})
        if(hash STRLESS least)
            set(least ${hash})
            set(cut ${place})
        endif()
    endforeach()
    list(SUBLIST names 0 ${cut} before)
    list(SUBLIST names ${cut} -1 after)
    headroom_cut_batches(${size_max} "${before}")
    headroom_cut_batches(${size_max} "${after}")
endfunction()

function(headroom_assign_batches target size_max)
    get_target_property(sources ${target} SOURCES)
    list(FILTER sources INCLUDE REGEX "\\.cpp$")
    foreach(source ${sources})
        get_filename_component(source ${source} ABSOLUTE)
        file(RELATIVE_PATH name ${CMAKE_CURRENT_SOURCE_DIR} ${source})
        list(APPEND names ${name})
    endforeach()
    list(SORT names)
    headroom_cut_batches(${size_max} "${names}")
endfunction()

# headroom_in_batches(TARGET [SIZE_MAX]) also covers the sources that this folder adds later.
function(headroom_in_batches target)
    set(size_max 28)
    if(ARGN)
        set(size_max ${ARGN})
    endif()
    set_target_properties(${target} PROPERTIES UNITY_BUILD ${HEADROOM_UNITY} UNITY_BUILD_MODE GROUP)
    if(planted_sources)
        set_source_files_properties(${planted_sources} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
    endif()
    cmake_language(EVAL CODE
                   "cmake_language(DEFER CALL headroom_assign_batches ${target} ${size_max})")
endfunction()

# Smaller ones, as tests are edited one at a time, and most of their cost is their own code.
function(headroom_tests_in_batches target)
    headroom_in_batches(${target} 10)
    # g++ takes each source of a batch for a header, whose classes mustn't hold file-local types.
    target_compile_options(${target} PRIVATE -Wno-subobject-linkage)
endfunction()
