#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

namespace headroom::csv {

// Gives each test an empty folder.
class FolderTest : public testing::Test {
protected:
    FolderTest() {
        std::string pattern = testing::TempDir() + "headroom-csv-XXXXXX";
        folder_ = mkdtemp(pattern.data());
    }
    ~FolderTest() override { std::filesystem::remove_all(folder_); }

    std::filesystem::path put(std::string_view name, std::string_view bytes) {
        std::ofstream(folder_ / name, std::ios::binary) << bytes;
        return folder_ / name;
    }

    std::filesystem::path folder_;
};

}  // namespace headroom::csv
