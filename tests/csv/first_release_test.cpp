// Founding files keep the meaning that release 4b40c14 gave them.
#include "csv/folder.h"
#include "csv/reference_files.h"

namespace headroom::csv {
namespace {

using FirstRelease = FolderTest;

TEST_F(FirstRelease, ItsFilesHaveNoBusinessDate) {
    put("instruments.csv",
        "symbol,sector,kind,multiplier,price,scan_range,business_date\n"
        "ACME,tech,stock,1,100,0.1,2026-10-01\n");
    put("accounts.csv", "account,desk,kind,equity\nA,d,client,1\n");
    EXPECT_EQ(load_reference(folder_, Numbering::by_row).value().date(), Date::unknown);
    EXPECT_EQ(date_text(load_reference(folder_).value().date()), "2026-10-01");
}

}  // namespace
}  // namespace headroom::csv
