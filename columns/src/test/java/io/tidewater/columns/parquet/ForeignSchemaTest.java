package io.tidewater.columns.parquet;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.apache.parquet.format.BsonType;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.SchemaElement;
import org.junit.jupiter.api.Test;

class ForeignSchemaTest {
    @Test
    void bsonIsReadAsBytesAndAMapWithoutValuesIsAFaultOfItsColumn() throws IOException {
        FileMetaData footer = new FileMetaData()
                .setSchema(List.of(
                        new SchemaElement("root").setNum_children(2),
                        new SchemaElement("keys").setNum_children(1).setConverted_type(ConvertedType.MAP),
                        new SchemaElement("key_value").setNum_children(1),
                        new SchemaElement("key"),
                        new SchemaElement("document").setLogicalType(LogicalType.BSON(new BsonType()))));

        List<ForeignFile.Field> fields =
                new ForeignSchema(footer).fields(List.of()).stored();

        assertThat(fields).map(ForeignFile.Field::name).containsExactly("keys", "document");
        assertThat(fields.getFirst().fault()).contains("a map has no values");
        assertThat(fields.getLast().fault()).isNull();
        assertThat(footer.schema).noneMatch(element -> element.isSetLogicalType() || element.isSetConverted_type());
    }
}
