#pragma once

#include <cstddef>

namespace headroom::runtime {

// Moves memory that is in use to huge pages, if the system can. `start` is that of one.
void make_huge(char* start, std::size_t bytes);

// Asks the kernel to map the file that holds this code by huge pages, which its processes share. A
// thread that starts cold otherwise walks the page tables for each 4 KB of code that it runs.
// It takes a file that is linked with `-z max-page-size=0x200000`, and a kernel and file system
// that can. Otherwise it does nothing.
void put_code_on_huge_pages();

}  // namespace headroom::runtime
