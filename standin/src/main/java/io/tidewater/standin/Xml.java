package io.tidewater.standin;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilder;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import org.w3c.dom.Element;
import org.w3c.dom.NodeList;
import org.xml.sax.SAXException;
import org.xml.sax.helpers.DefaultHandler;

/** Builds a reply's XML, and reads a request's. */
final class Xml {
    private final StringBuilder text = new StringBuilder("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
    private final Deque<String> unclosed = new ArrayDeque<>();

    Xml(String root) {
        open(root);
    }

    Xml open(String name) {
        text.append('<').append(name).append('>');
        unclosed.push(name);
        return this;
    }

    Xml close() {
        text.append("</").append(unclosed.pop()).append('>');
        return this;
    }

    Xml add(String name, Object value) {
        open(name);
        value.toString().codePoints().forEach(point -> {
            if (point == '<' || point == '>' || point == '&' || point < ' ') {
                text.append("&#").append(point).append(';');
            } else {
                text.appendCodePoint(point);
            }
        });
        return close();
    }

    byte[] finish() {
        while (!unclosed.isEmpty()) {
            close();
        }
        return text.toString().getBytes(UTF_8);
    }

    static Element parse(byte[] document) throws IOException {
        try {
            DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultInstance();
            // Without a document type there are no entities, so a request cannot name a file or a host.
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            DocumentBuilder builder = factory.newDocumentBuilder();
            builder.setErrorHandler(new DefaultHandler());
            return builder.parse(new ByteArrayInputStream(document)).getDocumentElement();
        } catch (ParserConfigurationException | SAXException e) {
            throw new S3Error(400, "MalformedXML", "The body is not valid XML: " + e.getMessage());
        }
    }

    static List<Element> children(Element parent, String name) {
        NodeList found = parent.getElementsByTagName(name);
        return IntStream.range(0, found.getLength())
                .mapToObj(index -> (Element) found.item(index))
                .toList();
    }

    /** Empty if there is no such child. */
    static String textOf(Element parent, String name) {
        List<Element> found = children(parent, name);
        return found.isEmpty() ? "" : found.getFirst().getTextContent();
    }
}
